"""What a mount saves and detaches when it gets SIGTERM."""

import os
import signal
import threading
import time

import pytest
from harness.cluster import (
    get_mount_path,
    get_mount_point,
    get_pid,
    list_session_ids,
    run_epochfs,
    signal_nodes,
    start_cluster,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY
from harness.files import read_file, write_file
from harness.processes import Call, Worker, poll_until, run_program, wait_until

RECORD = b"x" * 4096


def test_sigterm_saves_the_returned_writes_of_running_programs():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    flags = {"written": os.O_WRONLY | os.O_CREAT, "appended": os.O_WRONLY | os.O_CREAT | os.O_APPEND}
    counts, stop_event = {name: [] for name in flags}, threading.Event()

    def write_records(name):
        descriptor = os.open(get_mount_path(0, name), flags[name])
        while not stop_event.is_set():
            counts[name].append(os.write(descriptor, RECORD))
            time.sleep(0.0005)

    writers = [Call(write_records, name) for name in flags]
    wait_until(lambda: min(map(len, counts.values())) >= 300, 120, "300 writes")
    stop_nodes(["mount-0"], signal.SIGTERM)
    stop_event.set()
    assert all(writer.wait_for_end(60) for writer in writers)
    sizes = {name: os.stat(get_mount_path(1, name)).st_size for name in flags}
    assert sizes == {name: sum(counts[name]) for name in flags}


def test_sigterm_of_a_detached_mount_leaves_the_newer_one():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    mount_point, program = get_mount_point(0), Worker()
    # The program's descriptor keeps the former mount's process running.
    program.evaluate_expression(f"os.open('{mount_point}', os.O_RDONLY)")
    run_program("umount", "--lazy", mount_point)
    run_epochfs("mount", "--config", CLUSTER_DIRECTORY / "client.toml", mount_point)
    stop_nodes(["mount-0"], signal.SIGTERM)
    write_file(get_mount_path(0, "checkpoint"), b"saved")
    assert get_mount_path(1, "checkpoint").exists(), "the saved file is in the local directory below the mount point"


@pytest.mark.parametrize("record_count", [0, 25])
def test_sigterm_saves_and_ends_the_session_beside_a_blocked_write(record_count):
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 16, "--session-timeout", "120s")
    write_file(get_mount_path(0, "log"), b"a")
    logger, mapper, writer = Worker(), Worker(), Worker()
    log = logger.evaluate_expression(f"os.open('{get_mount_path(0, 'log')}', os.O_WRONLY | os.O_APPEND)")
    mapped_log = mapper.evaluate_expression(f"os.open('{get_mount_path(1, 'log')}', os.O_RDWR)")
    mapper.evaluate_expression(f"globals().update(mapping=__import__('mmap').mmap({mapped_log}, 0)), mapping[0]")
    output = writer.evaluate_expression(f"os.open('{get_mount_path(0, 'output')}', os.O_WRONLY | os.O_CREAT)")
    signal_nodes(signal.SIGSTOP, ["mount-1"])
    # The append waits for the lease of the paused mount. If it starts after SIGTERM, the assertions hold too.
    logger.send_expression(f"os.write({log}, b'x')")
    time.sleep(2)
    data = RECORD * record_count
    assert writer.evaluate_expression(f"os.write({output}, b'x' * {len(data)})") == len(data)
    stop_nodes(["mount-0"], signal.SIGTERM)
    signal_nodes(signal.SIGCONT, ["mount-1"])
    assert list_session_ids("mount-0") == []
    assert read_file(get_mount_path(2, "output")) == data


def test_sigterm_saves_beside_a_blocked_truncation_of_a_mapped_file():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 16, "--session-timeout", "300s")
    write_file(get_mount_path(0, "table"), RECORD * 256)
    resizer, reader, writer = Worker(), Worker(), Worker()
    for index, worker in enumerate([resizer, reader]):
        worker.evaluate_expression(f"globals().update(table=os.open('{get_mount_path(index, 'table')}', os.O_RDWR))")
    for worker in reader, resizer:
        worker.evaluate_expression("globals().update(mapping=__import__('mmap').mmap(table, 0, prot=1)), mapping[0]")
    output = writer.evaluate_expression(f"os.open('{get_mount_path(0, 'output')}', os.O_WRONLY | os.O_CREAT)")
    signal_nodes(signal.SIGSTOP, ["mount-1"])
    # If the truncation starts after SIGTERM, the assertion holds too.
    resizer.send_expression("os.ftruncate(table, 1)")
    time.sleep(2)
    assert writer.evaluate_expression(f"os.write({output}, b'x' * 100000)") == 100000
    signal_nodes(signal.SIGTERM, ["mount-0"])
    time.sleep(1)
    later_bytes = 1000 if writer.evaluate_expression(f"os.write({output}, b'x' * 1000)") == 1000 else 0
    # A service manager kills the process after its timeout.
    poll_until(lambda: not get_pid("mount-0"), 30)
    signal_nodes(signal.SIGKILL, ["mount-0"])
    signal_nodes(signal.SIGCONT, ["mount-1"])
    run_epochfs("client", "evict", *list_session_ids("mount-0"))
    assert len(read_file(get_mount_path(2, "output"))) == 100000 + later_bytes
