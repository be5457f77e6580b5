""" "Servers are added, drained or restarted, two fail, or a link fails: calls are delayed."

One link fails, between one mount and the metadata leader. The mount still reaches the other four metadata
members, the map service and all storage servers, and they all reach the leader. The link returns after 75 s. The
mount's open descriptor, its unsaved write and its lock must survive. CONTROL=1 cuts the link to a metadata
follower.
"""

import fcntl
import os
import subprocess
import sys
import time

from harness.cluster import find_leader, get_mount_point, get_status, list_names
from harness.environment import IS_CONTROL, MIB, SetupError
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.processes import Call

FAILURE_SECONDS = 75
WORKER_SOURCE = """
import errno, fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_CREAT | os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"a" * (1 << 20))
print("written", flush=True)
sys.stdin.readline()
try:
    os.fsync(descriptor)
    print("ok", flush=True)
except OSError as error:
    print(errno.errorcode[error.errno], flush=True)
sys.stdin.readline()
"""


def is_locked(path):
    descriptor = os.open(path, os.O_RDWR)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        return False
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)


def test_leader_link_evicts_mount():
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 64, "--capacity", "1GiB")
    first_mount, second_mount = map(get_mount_point, range(2))
    leader = find_leader("metadata")
    peer = next(name for name in list_names("metadata") if (name == leader) != IS_CONTROL)
    # A child of this process would save the write when it closes an inherited descriptor, so a worker has the file.
    worker = subprocess.Popen(
        [sys.executable, "-c", WORKER_SOURCE, first_mount + "/output"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    if worker.stdout.readline() != "written\n":
        raise SetupError("the worker did not write")
    block_links([("mount-0", peer)])
    print(f"the leader is {leader}; the link between mount-0 and {peer} is cut")
    print(file=worker.stdin, flush=True)
    sync_call = Call(lambda: worker.stdout.readline().strip())
    time.sleep(FAILURE_SECONDS)
    messages = [diagnosis["message"] for diagnosis in get_status()["diagnoses"]]
    restore_links()
    sync_call.wait_for_end(60)
    print("fsync:", sync_call.describe_outcome())
    size, has_lock = os.stat(second_mount + "/output").st_size, is_locked(second_mount + "/output")
    print(f"on the other mount: size {size} of {MIB}; the lock is {'held' if has_lock else 'gone'}")
    assert sync_call.result == "ok" and size == MIB and has_lock, "one failed link has evicted the mount"
    assert IS_CONTROL or any(f"leader {leader} is unreachable" in message for message in messages), messages
