"""A core dump is aborted if one of its requests takes more than 0.5 s.

CONTROL=1 leaves the trigger out.
"""

import os
import signal
import subprocess
import sys
import time

from harness.cluster import find_leader_of_complete_service, get_mount_point, get_pid, start_cluster
from harness.environment import IS_CONTROL
from harness.processes import signal_processes

HEAP_BYTES = 64 * 1024 * 1024
PAUSE_SECONDS = 1.2
CRASHING_PROGRAM = f"""
import os, resource
resource.setrlimit(resource.RLIMIT_CORE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
heap = b"x" * {HEAP_BYTES}
print(flush=True)
input()
os.abort()
"""


def test_core_dump_is_aborted():
    with open("/proc/sys/kernel/core_pattern") as file:
        assert file.read().strip() == "core", "kernel.core_pattern must have its default value"
    start_cluster("--servers", "6", "--mounts", "2")
    directory = f"{get_mount_point(0)}/job"
    os.mkdir(directory)
    leader_pid = get_pid(find_leader_of_complete_service("metadata"))
    job = subprocess.Popen(
        [sys.executable, "-c", CRASHING_PROGRAM], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    )
    job.stdout.readline()
    if not IS_CONTROL:
        signal_processes(signal.SIGSTOP, [leader_pid])
    os.write(job.stdin.fileno(), b"\n")
    time.sleep(PAUSE_SECONDS)
    os.kill(leader_pid, signal.SIGCONT)
    has_dumped_core = os.WCOREDUMP(os.waitpid(job.pid, 0)[1])
    time.sleep(2)
    sizes = {entry.name: entry.stat().st_size for entry in os.scandir(f"{get_mount_point(1)}/job")}
    assert sum(sizes.values()) >= HEAP_BYTES, f"WCOREDUMP is {has_dumped_core}, and the directory has {sizes}"
