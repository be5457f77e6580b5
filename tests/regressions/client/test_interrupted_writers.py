"""A mount ends while a rank writes its file. `checkpoint commit` must refuse that file, unless the rank had closed it."""

import mmap
import os
import signal
import subprocess
import time

import pytest
from harness.cluster import get_mount_path, get_mount_point, get_pid, show_epochfs, signal_nodes, start_cluster
from harness.environment import MIB
from harness.processes import Worker, start_process, wait_until


def prepare_cluster():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    get_mount_path(1, "run/step").mkdir(parents=True)


def try_commit():
    wait_until(lambda: not get_pid("mount-0"), 120, "the exit of mount-0")
    return show_epochfs("checkpoint", "commit", get_mount_path(1, "run/step"), "--expect-files", 1).returncode == 0


def start_mapper():
    """Returns a program whose dirty pages delay the end of the mount."""
    mapper = Worker()
    mapper.evaluate_expression(f"globals().update(table=os.open('{get_mount_path(0, 'table')}', os.O_RDWR | os.O_CREAT))")
    mapper.evaluate_expression("os.ftruncate(table, 64 << 20), globals().update(pages=__import__('mmap').mmap(table, 0))")
    mapper.evaluate_expression("pages.write(b'm' * (64 << 20))", 120)
    return mapper


@pytest.mark.parametrize(("is_closed", "is_forced"), [(False, False), (False, True), (True, True)])
def test_open_file_is_refused(is_closed, is_forced):
    prepare_cluster()
    rank = Worker()
    output = rank.evaluate_expression(f"os.open('{get_mount_path(0, 'run/step/rank')}', os.O_WRONLY | os.O_CREAT)")
    rank.evaluate_expression(f"os.write({output}, b'x' * 1000), os.fsync({output})")
    if is_closed:
        rank.evaluate_expression(f"os.close({output})")
    if is_forced:
        # It fails for a busy mount, but aborts the connection.
        subprocess.run(["umount", "--force", get_mount_point(0)], check=False)
    else:
        signal_nodes(signal.SIGTERM, ["mount-0"])
    assert try_commit() == is_closed


def test_file_that_is_opened_after_sigterm_is_refused():
    prepare_cluster()
    rank, _mapper = Worker(), start_mapper()
    rank.evaluate_expression(f"os.chdir('{get_mount_path(0, 'run/step')}')")
    signal_nodes(signal.SIGTERM, ["mount-0"])
    wait_until(lambda: not os.path.ismount(get_mount_point(0)), 60, "the detachment of mount-0")
    # If the open comes too late, the checkpoint lacks its file.
    rank.evaluate_expression("os.open('rank', os.O_WRONLY | os.O_CREAT)")
    assert not try_commit()


def test_file_of_a_rank_that_gets_sigbus_is_refused():
    prepare_cluster()
    _mapper, (read_end, write_end) = start_mapper(), os.pipe()

    def fill_mapping():
        descriptor = os.open(get_mount_path(0, "run/step/rank"), os.O_RDWR | os.O_CREAT)
        os.ftruncate(descriptor, 64 * MIB)
        mapping = mmap.mmap(descriptor, 0)
        mapping[0] = 1
        os.write(write_end, b"s")
        while True:
            mapping.write(b"x" * 4096)
            mapping.seek(mapping.tell() % len(mapping))
            time.sleep(0.001)

    start_process(fill_mapping)
    os.read(read_end, 1)
    signal_nodes(signal.SIGTERM, ["mount-0"])
    assert not try_commit()
