""" "A cycle of up to 10 fcntl owners fails with EDEADLK."

Three processes hold a read lock on the same byte. Two of them request a write lock with F_SETLKW, and the third
unlocks. The two now wait for each other, so one must get EDEADLK. The same steps run on a local file system
first. CONTROL=1 lets the third process unlock before the two requests.
"""

import select
import subprocess
import sys
import time

from harness.cluster import get_mount_point, start_cluster
from harness.environment import IS_CONTROL, STATE_DIRECTORY, SetupError

TIMEOUT_SECONDS = 30
WORKER_SOURCE = """
import errno, fcntl, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
for line in sys.stdin:
    try:
        fcntl.lockf(descriptor, getattr(fcntl, line.strip()), 1, 0)
        print("ok", flush=True)
    except OSError as error:
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 1, 0)
        print(errno.errorcode[error.errno], flush=True)
"""


def send_command(worker, command):
    worker.stdin.write(command.encode() + b"\n")


def read_reply(worker, timeout_seconds):
    is_ready = select.select([worker.stdout], [], [], max(timeout_seconds, 0))[0]
    return worker.stdout.readline().decode().strip() if is_ready else "blocked"


def run_command(worker, command):
    send_command(worker, command)
    if (reply := read_reply(worker, TIMEOUT_SECONDS)) != "ok":
        raise RuntimeError(f"{command} gave {reply}")


def run_scenario(paths):
    """Returns the results of the two requests for a write lock. paths has the file's path for each process."""
    open(paths[0], "w").close()
    workers = [
        subprocess.Popen(
            [sys.executable, "-c", WORKER_SOURCE, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
        )
        for path in paths
    ]
    reader, *upgraders = workers
    for worker in workers:
        run_command(worker, "LOCK_SH")
    if IS_CONTROL:
        run_command(reader, "LOCK_UN")
    for worker in upgraders:
        send_command(worker, "LOCK_EX")
        time.sleep(1)
    if not IS_CONTROL:
        run_command(reader, "LOCK_UN")
    deadline = time.monotonic() + TIMEOUT_SECONDS
    results = [read_reply(worker, deadline - time.monotonic()) for worker in upgraders]
    for worker in workers:
        worker.kill()
    return results


def test_lock_cycle_never_detected():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 64, "--capacity", "1GiB")
    local_results = run_scenario([f"{STATE_DIRECTORY}/local"] * 3)
    print("local file system:", local_results)
    if sorted(local_results) not in (["EDEADLK", "ok"], ["EDEADLOCK", "ok"]):
        raise SetupError("the local file system did not detect the cycle")
    # The service examines the holders in the order of their session IDs, so each mount has the reader once.
    mount_points = [get_mount_point(index) for index in range(3)]
    layouts = {"one mount": [mount_points[0]] * 3}
    for index in range(3):
        layouts[f"three mounts, reader on mount-{index}"] = mount_points[index:] + mount_points[:index]
    blocked_count = 0
    for index, (name, mounts) in enumerate(layouts.items()):
        results = run_scenario([f"{mount}/file-{index}" for mount in mounts])
        print(f"{name}: {results}")
        blocked_count += "blocked" in results
    assert not (blocked_count), (
        f"in {blocked_count} of {len(layouts)} layouts, two owners waited for each other for {TIMEOUT_SECONDS} s without EDEADLK"
    )
