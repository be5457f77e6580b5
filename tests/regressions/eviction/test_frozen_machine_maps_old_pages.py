"""A mount, its page guard and a program are stopped beyond the eviction. The program resumes first, and reads old data.

CONTROL=1 leaves the page guard running.
"""

import signal
from pathlib import Path

import pytest
from harness.cluster import get_mount_path, get_pid, start_cluster
from harness.environment import IS_CONTROL, KIB, SetupError
from harness.files import write_file
from harness.processes import Worker, signal_processes


def list_process_tree(pid):
    pids = [pid]
    for path in Path("/proc").glob("[0-9]*/status"):
        if f"\nPPid:\t{pid}\n" in path.read_text():
            pids += list_process_tree(int(path.parent.name))
    return pids


@pytest.mark.xfail(reason="known issue")
def test_frozen_machine_maps_old_pages():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", "10s")
    write_file(get_mount_path(0, "file"), b"a" * 64 * KIB)
    mount_pid, worker = get_pid("mount-1"), Worker()
    descriptor = worker.evaluate_expression(f"os.open('{get_mount_path(1, 'file')}', os.O_RDONLY)")
    if worker.evaluate_expression(f"(mapping := __import__('mmap').mmap({descriptor}, 0, prot=1))[:4]") != b"aaaa":
        raise SetupError("the first read of the mapping failed")
    signal_processes(
        signal.SIGSTOP, [worker.process.pid, *([mount_pid] if IS_CONTROL else list_process_tree(mount_pid))]
    )
    write_file(get_mount_path(0, "file"), b"b" * 64 * KIB)
    worker.process.send_signal(signal.SIGCONT)
    assert worker.evaluate_expression("mapping[:4]", 5) != b"aaaa", "a read after the save returns the old data"
