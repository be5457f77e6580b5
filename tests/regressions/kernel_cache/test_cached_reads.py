"""The kernel serves the reads of an immutable file, which therefore stays immutable until those descriptors are closed."""

import os
import signal
import subprocess

import pytest
from harness.cluster import get_mount_path, signal_nodes, start_cluster
from harness.environment import KIB
from harness.files import write_file
from harness.processes import poll_until, run_program

OLD_DATA = bytes(range(251)) * KIB


def create_immutable_file():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 4)
    write_file(get_mount_path(0, "file"), OLD_DATA)
    assert poll_until(lambda: run_program("chattr", "+i", get_mount_path(0, "file"), check=False).returncode == 0, 60)


def start_clearing(mount_index):
    return subprocess.Popen(["chattr", "-i", get_mount_path(mount_index, "file")])


def test_second_read_needs_no_request():
    create_immutable_file()
    descriptor = os.open(get_mount_path(1, "file"), os.O_RDONLY)
    assert b"".join(iter(lambda: os.read(descriptor, 720), b"")) == OLD_DATA
    assert os.lseek(descriptor, 0, os.SEEK_END) == len(OLD_DATA)
    signal_nodes(signal.SIGSTOP, ["mount-1"])
    assert os.pread(descriptor, 720, 100_000) == OLD_DATA[100_000:100_720]
    signal_nodes(signal.SIGCONT, ["mount-1"])


@pytest.mark.parametrize("reader_index", [0, 1], ids=["same_mount", "other_mount"])
def test_clearing_waits_for_the_close(reader_index):
    """The two calls of `chattr` must not wait for each other."""
    create_immutable_file()
    with open(get_mount_path(reader_index, "file"), "rb", buffering=0) as reader:
        assert reader.read(720) == OLD_DATA[:720]
        processes = [start_clearing(0), start_clearing(2)]
        with pytest.raises(subprocess.TimeoutExpired):
            processes[0].wait(2)
        assert processes[1].poll() is None
        with pytest.raises(PermissionError):
            write_file(get_mount_path(1, "file"), b"new")
    assert [process.wait() for process in processes] == [0, 0]
    get_mount_path(2, "file").write_bytes(b"new")
    assert get_mount_path(reader_index, "file").read_bytes() == b"new"


def test_killed_call_leaves_the_file_immutable():
    create_immutable_file()
    with open(get_mount_path(1, "file"), "rb"):
        process = start_clearing(0)
        with pytest.raises(subprocess.TimeoutExpired):
            process.wait(2)
        process.kill()
        process.wait()
        with pytest.raises(PermissionError):
            write_file(get_mount_path(0, "file"), b"new")
