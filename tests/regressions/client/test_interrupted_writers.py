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
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--session-timeout", "300s")
    get_mount_path(1, "run/step").mkdir(parents=True)


def try_commit():
    wait_until(lambda: not get_pid("mount-0"), 120, "the exit of mount-0")
    return show_epochfs("checkpoint", "commit", get_mount_path(1, "run/step"), "--expect-files", 1).returncode == 0


def delay_end_of_mount():
    """Returns programs whose truncation keeps mount 0 from dropping its pages, until mount 1 gets SIGCONT."""
    get_mount_path(0, "table").write_bytes(b"t" * MIB)
    workers = [Worker(), Worker()]
    for index, worker in enumerate(workers):
        worker.evaluate_expression(f"globals().update(table=os.open('{get_mount_path(index, 'table')}', os.O_RDWR))")
    for worker in reversed(workers):
        worker.evaluate_expression("globals().update(mapping=__import__('mmap').mmap(table, 0, prot=1)), mapping[0]")
    signal_nodes(signal.SIGSTOP, ["mount-1"])
    # If the truncation starts after SIGTERM, the assertions hold too.
    workers[0].send_expression("os.ftruncate(table, 1)")
    time.sleep(2)
    return workers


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
    rank = Worker()
    rank.evaluate_expression(f"os.chdir('{get_mount_path(0, 'run/step')}')")
    _workers = delay_end_of_mount()
    signal_nodes(signal.SIGTERM, ["mount-0"])
    wait_until(lambda: not os.path.ismount(get_mount_point(0)), 60, "the detachment of mount-0")
    # If the open comes too late, the checkpoint lacks its file.
    rank.evaluate_expression("os.open('rank', os.O_WRONLY | os.O_CREAT)")
    signal_nodes(signal.SIGCONT, ["mount-1"])
    assert not try_commit()


def test_file_of_a_rank_that_gets_sigbus_is_refused():
    prepare_cluster()
    read_end, write_end = os.pipe()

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

    rank_pid = start_process(fill_mapping)
    os.read(read_end, 1)
    _workers = delay_end_of_mount()
    signal_nodes(signal.SIGTERM, ["mount-0"])
    os.waitpid(rank_pid, 0)
    signal_nodes(signal.SIGCONT, ["mount-1"])
    assert not try_commit()


@pytest.mark.parametrize("closes_duplicate", [False, pytest.param(True, marks=pytest.mark.xfail(reason="known issue"))])
def test_forced_unmount_interrupts_all_writers(closes_duplicate):
    prepare_cluster()
    rank, directories = Worker(), [f"run/step-{index}" for index in range(10)]
    for directory in directories:
        get_mount_path(0, directory).mkdir()
        output = rank.evaluate_expression(f"os.open('{get_mount_path(0, directory)}/rank', os.O_WRONLY | os.O_CREAT)")
        rank.evaluate_expression(f"os.write({output}, b'x' * 1000), os.fsync({output})")
    if closes_duplicate:
        rank.evaluate_expression(f"os.close(os.dup({output}))")
    subprocess.run(["umount", "--force", get_mount_point(0)], check=False)
    wait_until(lambda: not get_pid("mount-0"), 120, "the exit of mount-0")
    for directory in directories:
        assert show_epochfs("checkpoint", "commit", get_mount_path(1, directory), "--expect-files", 1).returncode != 0
