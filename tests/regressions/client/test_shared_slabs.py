"""Mounts that only write a shared file buffer their writes under claims, whatever their pattern and whichever node fails."""

import fcntl
import os
import signal
import sys
import termios
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness.cluster import (
    find_leader,
    get_json,
    get_mount_path,
    get_mount_point,
    get_pid,
    list_names,
    run_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.commands import create_quota_tree
from harness.environment import KIB
from harness.files import read_file
from harness.metrics import count_metadata_requests, sum_metric
from harness.processes import Worker, poll_until, signal_processes, wait_until


@pytest.mark.parametrize("placement", ["consecutive", "round-robin"])
def test_uneven_slabs_are_coded_and_need_no_recall(placement):
    start_cluster("--servers", 6, "--mounts", 2, "--groups", 16)
    options = ["--pattern", "slabs", "--placement", placement, "--ranks", 4, "--size", "32MiB", "--seed", 1]
    get_json("bench", "checkpoint", *map(get_mount_point, range(2)), *options, "--phase", "write,verify")
    assert sum_metric("storage", "epochfs_storage_claim_requests_total") > 100
    assert sum_metric("storage", "epochfs_storage_fragment_bytes") > 64 * KIB * KIB
    assert count_metadata_requests("recall_claims") == 0


def restart_servers():
    stop_nodes(list_names("storage"))
    start_nodes(list_names("storage"))


def replace_server():
    run_epochfs("local", "add-server", os.path.dirname(get_mount_point(0)))
    run_epochfs("server", "drain", "storage-0", "--wait")
    stop_nodes(["storage-0"])


FAULTS = {
    "restart_grantors": restart_servers,
    "pause_grantor": lambda: signal_nodes(signal.SIGSTOP, ["storage-0"]),
    "kill_leader": lambda: stop_nodes([find_leader("metadata")]),
    "replace_server": replace_server,
}


def open_on_mounts(worker, mount_indexes, name="file"):
    paths = [get_mount_path(index, name) for index in mount_indexes]
    return [worker.evaluate_expression(f"os.open('{path}', os.O_WRONLY | os.O_CREAT)") for path in paths]


def write_regions(worker, descriptor, data):
    """Writes `data` into a region of each grantor."""
    calls = f"[os.pwrite({descriptor}, {data!r}, index << 24) for index in range(3)]"
    assert worker.evaluate_expression(calls, 120) == [len(data)] * 3


def check_regions(mount_index, expected_data):
    data = read_file(get_mount_path(mount_index, "file"))
    assert [data[index << 24 :][: len(expected_data)] for index in range(3)] == [expected_data] * 3


@pytest.mark.parametrize("fault", FAULTS)
def test_later_write_replaces_a_buffered_one_after_a_fault(fault):
    start_cluster("--servers", 4, "--mounts", 3, "--groups", 16)
    worker = Worker()
    first, second = open_on_mounts(worker, [0, 1])
    write_regions(worker, second, b"111")
    write_regions(worker, first, b"222")
    FAULTS[fault]()
    [third] = open_on_mounts(worker, [2])
    write_regions(worker, first, b"333")
    write_regions(worker, third, b"44")
    write_regions(worker, second, b"5")
    for descriptor in second, third, first:
        assert worker.evaluate_expression(f"os.close({descriptor})", 120) is None
    check_regions(1, b"543")


@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_failed_writer_delays_only_writes_into_its_claims(signal_number):
    is_killed = signal_number == signal.SIGKILL
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--session-timeout", "10s" if is_killed else "600s")
    worker = Worker()
    first, second = open_on_mounts(worker, [0, 1])
    write_regions(worker, first, b"111")
    assert worker.evaluate_expression(f"os.fsync({first})") is None
    write_regions(worker, first, b"22")
    signal_nodes(signal_number, ["mount-0"])
    assert worker.evaluate_expression(f"os.pwrite({second}, b'other', 100)") == 5
    worker.send_expression(f"[os.pwrite({second}, b'33', index << 24) for index in range(3)]")
    signal_nodes(signal.SIGCONT, ["mount-0"])
    assert worker.receive_result(120) == [2] * 3
    assert worker.evaluate_expression(f"os.close({second})", 120) is None
    check_regions(1, b"331")
    assert read_file(get_mount_path(1, "file"))[100:105] == b"other"


@pytest.mark.parametrize("is_first_write", [False, True])
def test_write_that_waits_for_the_inode_lock_is_claimed_ahead(is_first_write):
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 16, "--session-timeout", "600s")
    worker, first_holder_pid, second_holder_pid = Worker(), get_pid("mount-1"), get_pid("mount-2")
    _, *holder_descriptors = open_on_mounts(worker, [0, 1, 2])
    # Each of the first two writes will wait for a paused mount, and the third one for the lock.
    offsets = [0, 1 << 24, 2 << 24]
    for descriptor, offset in zip(holder_descriptors, offsets, strict=False):
        assert worker.evaluate_expression(f"os.pwrite({descriptor}, b'0', {offset})") == 1
    descriptor = os.open(get_mount_path(0, "file"), os.O_WRONLY)
    threads, writes = [ThreadPoolExecutor(1) for _ in offsets], []
    for thread, offset in zip(threads, [1000, 3000, 9000], strict=True):
        if is_first_write and thread is threads[2]:
            thread.submit(os.open, get_mount_path(0, "file"), os.O_WRONLY).result()
        else:
            assert thread.submit(os.pwrite, descriptor, b"1", offset).result() == 1
    # A command would close its copy of `descriptor`, which saves the writes and waits for the holders.
    signal_processes(signal.SIGSTOP, [first_holder_pid, second_holder_pid])

    def count_claims():
        return sum_metric("storage", "epochfs_storage_claim_requests_total")

    initial_count = count_claims()
    for thread, offset in zip(threads, offsets, strict=True):
        path = Path(f"/proc/{thread.submit(threading.get_native_id).result()}/syscall")
        writes.append(thread.submit(os.pwrite, descriptor, b"2" * 77, offset))
        wait_until(lambda path=path: path.read_text().split()[3:4] == [hex(77)], 60, "a blocked write")
    os.kill(first_holder_pid, signal.SIGCONT)
    # The first write asks twice, and the second one once.
    is_claimed_ahead = poll_until(lambda: count_claims() >= initial_count + 4, 60)
    was_waiting = not writes[2].done()
    os.kill(second_holder_pid, signal.SIGCONT)
    assert (is_claimed_ahead, was_waiting, [write.result() for write in writes]) == (True, True, [77] * 3)


def test_more_writers_replace_the_grantors_once():
    start_cluster("--servers", 8, "--mounts", 10, "--groups", 16, "--memory-limit", "256MiB")
    worker = Worker()
    descriptors = open_on_mounts(worker, [0, 1])
    for index in range(10):
        descriptors += open_on_mounts(worker, [index] if index > 1 else [])
        write_regions(worker, descriptors[index], str(index).encode() * (10 - index))
    # A grantor that is slow can cause a second replacement. One for each further mount would make three.
    assert sum_metric("metadata", "epochfs_metadata_grantor_replacements_total") in (1, 2)
    check_regions(1, b"9876543210")


def test_saves_within_the_announced_size_need_no_commit_and_survive_an_eviction():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--session-timeout", "10s")
    worker, save_count = Worker(), 200
    first, second = open_on_mounts(worker, [0, 1])
    assert worker.evaluate_expression(f"os.pwrite({second}, b'end', {save_count}), os.fsync({second})", 120) == (
        3,
        None,
    )
    initial_count = count_metadata_requests("announce_changes")
    saves = f"[(os.pwrite({first}, b'1', offset), os.fsync({first})) for offset in range({save_count})]"
    assert worker.evaluate_expression(saves, 240) == [(1, None)] * save_count
    signal_nodes(signal.SIGKILL, ["mount-0"])
    # A delayed commit is announced too, every 5 s.
    assert count_metadata_requests("announce_changes") - initial_count < save_count / 2
    assert read_file(get_mount_path(1, "file")) == b"1" * save_count + b"end"


def test_save_within_the_announced_size_counts_toward_a_quota():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    tree = create_quota_tree("tree", "--bytes", "1GiB")
    worker = Worker()
    first, second = open_on_mounts(worker, [0, 1], "tree/file")
    assert worker.evaluate_expression(f"os.pwrite({second}, b'end', 1 << 24), os.fsync({second})", 120) == (3, None)
    for index in range(1, 4):
        save = f"os.pwrite({first}, bytes(1 << 20), {index} << 20), os.fsync({first})"
        assert worker.evaluate_expression(save, 120) == (1 << 20, None)
        assert get_json("quota", "show", tree)["used_bytes"] >= index << 20


def get_kernel_size(descriptor):
    """Returns the size at which `sendfile` and mappings end, without a request to the mount."""
    return int.from_bytes(fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)), sys.byteorder)


def test_open_gets_the_size_from_the_highest_claims():
    mount_count = 7
    start_cluster("--servers", 3, "--mounts", mount_count, "--groups", 16, "--session-timeout", "600s")
    worker = Worker()
    descriptors = open_on_mounts(worker, range(mount_count))
    for index, descriptor in enumerate(descriptors):
        assert worker.evaluate_expression(f"os.pwrite({descriptor}, b'1', {index * 1000})", 120) == 1
    paused_pid = get_pid("mount-1")
    signal_processes(signal.SIGSTOP, [paused_pid])
    opening = ThreadPoolExecutor(1).submit(os.open, get_mount_path(0, "file"), os.O_RDWR | os.O_CREAT)
    has_returned = poll_until(opening.done, 40)
    os.kill(paused_pid, signal.SIGCONT)
    assert (has_returned, get_kernel_size(opening.result())) == (True, (mount_count - 1) * 1000 + 1)


def start_call(is_blocked, function, *arguments):
    """Starts a call in a new thread, and waits until `is_blocked` accepts the thread's directory in /proc."""
    thread = ThreadPoolExecutor(1)
    path = Path(f"/proc/{thread.submit(threading.get_native_id).result()}")
    call = thread.submit(function, *arguments)
    wait_until(lambda: is_blocked(path), 60, "a blocked call")
    return call


def is_waiting_for_lock(path):
    return (path / "stat").read_text().rpartition(") ")[2].startswith("D")


def test_opens_that_wait_for_the_directory_share_a_size_query():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16, "--session-timeout", "600s")
    os.mkdir(get_mount_path(0, "job"))
    worker, paused_pid, rank_count = Worker(), get_pid("mount-1"), 64
    other_path, file_path = get_mount_path(0, "job/other"), get_mount_path(0, "job/file")
    other_descriptor = os.open(other_path, os.O_WRONLY | os.O_CREAT)
    for name in "other", "file":
        descriptor = f"os.open('{get_mount_path(1, f'job/{name}')}', os.O_WRONLY | os.O_CREAT)"
        assert worker.evaluate_expression(f"os.pwrite({descriptor}, bytes(1000), 0)", 120) == 1000
    # The write waits for a claim, and the unlink for the write. That keeps the directory locked.
    signal_processes(signal.SIGSTOP, [paused_pid])

    def is_writing(path):
        return (path / "syscall").read_text().split()[3:4] == [hex(77)]

    start_call(is_writing, os.pwrite, other_descriptor, bytes(77), 0)
    start_call(is_waiting_for_lock, os.unlink, other_path)
    opens = [start_call(is_waiting_for_lock, os.open, file_path, os.O_RDWR | os.O_CREAT) for _ in range(rank_count)]
    initial_count = count_metadata_requests("lookup_promptly")
    os.kill(paused_pid, signal.SIGCONT)
    assert [get_kernel_size(call.result(120)) for call in opens] == [1000] * rank_count
    assert count_metadata_requests("lookup_promptly") - initial_count < rank_count / 4
