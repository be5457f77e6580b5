"""What a paused or dead mount must not delay. With CONTROL=1, that mount keeps running, or has closed its file."""

import os
import signal

import pytest
from harness.cluster import (
    find_leader_of_complete_service,
    get_mount_path,
    list_session_ids,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import IS_CONTROL, MIB
from harness.files import read_file, write_file
from harness.processes import Call, Worker

# It exceeds the timeouts of the cases, so no eviction ends a wait.
LONG_SESSION_TIMEOUT = "600s"


def open_in_worker(mount_index, name, flags):
    """Returns the worker, and its descriptor."""
    worker = Worker()
    return worker, worker.evaluate_expression(f"os.open('{get_mount_path(mount_index, name)}', {flags})")


def test_leader_changes_do_not_restart_the_timeout_of_a_dead_mount():
    session_timeout_seconds, term_seconds, max_term_count = 12, 7, 10
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", f"{session_timeout_seconds}s")
    worker, descriptor = open_in_worker(1, "log", os.O_WRONLY | os.O_CREAT)
    worker.evaluate_expression(f"os.write({descriptor}, b'saved'), os.fsync({descriptor})")
    if IS_CONTROL:
        worker.evaluate_expression(f"os.close({descriptor})")
    stop_nodes(["mount-1"])

    call = Call(read_file, get_mount_path(0, "log"))
    for _ in range(max_term_count):
        leader_name = find_leader_of_complete_service("metadata")
        if call.wait_for_end(term_seconds):
            break
        stop_nodes([leader_name])
        start_nodes([leader_name])
    assert call.result == b"saved", f"after {max_term_count} leaders, the read is {call.describe_outcome()}"


def test_saves_within_the_size_do_not_wait_for_a_paused_mount():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 4, "--session-timeout", LONG_SESSION_TIMEOUT)
    creator, creator_descriptor = open_in_worker(0, "checkpoint", os.O_WRONLY | os.O_CREAT)
    creator.evaluate_expression(f"os.ftruncate({creator_descriptor}, {4 * MIB})")
    paused_worker, paused_descriptor = open_in_worker(1, "checkpoint", os.O_RDWR)
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-1"])

    def save_slab(offset):
        descriptor = os.open(get_mount_path(2, "checkpoint"), os.O_WRONLY)
        os.pwrite(descriptor, b"slab", offset)
        os.fsync(descriptor)
        os.close(descriptor)

    call = Call(save_slab, MIB)
    assert call.wait_for_end(60) and not call.error, f"the save within the size is {call.describe_outcome()}"
    # This one changes the size that the paused mount's kernel has.
    call = Call(save_slab, 4 * MIB)
    assert IS_CONTROL or not call.wait_for_end(3), "a save has extended the file without the paused mount"
    signal_nodes(signal.SIGCONT, ["mount-1"])
    assert call.wait_for_end(60) and not call.error, call.describe_outcome()
    copy = f"os.sendfile(os.memfd_create('copy'), {paused_descriptor}, {4 * MIB}, 100)"
    assert paused_worker.evaluate_expression(copy) == len(b"slab")
    assert paused_worker.evaluate_expression(f"os.pread({paused_descriptor}, 4, {MIB})") == b"slab"


@pytest.mark.xfail(reason="known issue")
def test_save_that_extends_a_file_does_not_wait_for_a_paused_mount_that_only_writes():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4, "--session-timeout", LONG_SESSION_TIMEOUT)
    writer, descriptor = open_in_worker(0, "checkpoint", os.O_WRONLY | os.O_CREAT)
    _paused_worker = open_in_worker(1, "checkpoint", os.O_WRONLY)
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-1"])
    call = Call(writer.evaluate_expression, f"os.write({descriptor}, b'slab'), os.fsync({descriptor})")
    has_returned = call.wait_for_end(60 if IS_CONTROL else 5)
    signal_nodes(signal.SIGCONT, ["mount-1"])
    call.wait_for_end(60)
    assert has_returned, "the save has waited for the paused mount"


def test_sigterm_ends_the_session_although_a_paused_mount_shares_a_written_file():
    start_cluster("--servers", 3, "--mounts", 3, "--groups", 4, "--session-timeout", LONG_SESSION_TIMEOUT)
    write_file(get_mount_path(0, "shared"), b"")
    paused_worker, paused_descriptor = open_in_worker(1, "shared", os.O_RDWR)
    writer, shared_descriptor = open_in_worker(0, "shared", os.O_WRONLY)
    own_descriptor = writer.evaluate_expression(f"os.open('{get_mount_path(0, 'own')}', os.O_WRONLY | os.O_CREAT)")
    writer.evaluate_expression(f"os.write({shared_descriptor}, b'shared'), os.write({own_descriptor}, b'own')")
    if not IS_CONTROL:
        signal_nodes(signal.SIGSTOP, ["mount-1"])

    stop_nodes(["mount-0"], signal.SIGTERM)
    call = Call(read_file, get_mount_path(2, "own"))
    assert call.wait_for_end(60) and call.result == b"own", f"the read of an unshared file is {call.describe_outcome()}"
    signal_nodes(signal.SIGCONT, ["mount-1"])
    assert list_session_ids("mount-0") == []
    assert paused_worker.evaluate_expression(f"os.pread({paused_descriptor}, 100, 0)") == b"shared"
