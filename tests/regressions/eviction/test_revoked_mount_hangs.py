"""On a mount whose credential was revoked, reads of a file that was open hang instead of failing.

CONTROL=1 evicts the mount instead.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness.cluster import run_epochfs, show_epochfs, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.processes import run_shell


def poll_until(predicate, timeout):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


READER = """
import os, sys, time
descriptor = os.open(sys.argv[1], os.O_RDONLY)
os.pread(descriptor, 1 << 20, 0)
print("opened", flush=True)
sys.stdin.readline()
try:
    print(f"read {len(os.pread(descriptor, 4096, 0))} bytes", flush=True)
except OSError as error:
    print(error, flush=True)
"""


@pytest.mark.slow
def test_revoked_mount_hangs():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 64)
    assert run_shell(f"head -c 4M /dev/urandom > {CLUSTER_DIRECTORY}/mount-0/file")[0] == 0
    run_epochfs("credential", "issue", "alice", "--role", "client")
    os.mkdir(f"{STATE_DIRECTORY}/alice")
    run_epochfs("mount", f"{STATE_DIRECTORY}/alice", "--config", f"{CLUSTER_DIRECTORY}/alice.toml", "--name", "alice")
    time.sleep(2)
    reader = subprocess.Popen(
        [sys.executable, "-c", READER, f"{STATE_DIRECTORY}/alice/file"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )
    assert reader.stdout.readline() == "opened\n"
    run_epochfs(*(["client", "evict"] if IS_CONTROL else ["credential", "revoke"]), "alice")
    time.sleep(25)
    reader.stdin.write("\n")
    reader.stdin.flush()
    # The session times out after 60 s.
    has_ended = poll_until(lambda: reader.poll() is not None, 100)
    show_epochfs("client", "list")
    if not has_ended:
        log_message("the reader waits in", Path(f"/proc/{reader.pid}/wchan").read_text())
        log_message("umount:", run_shell(f"umount {STATE_DIRECTORY}/alice", 10))
        pytest.fail("125 s after the revocation, the read has neither failed nor returned")
    output = reader.stdout.read().strip()
    assert not (output.startswith("read")), f"25 s after the revocation, the mount has {output}"
