"""After a fault, an RWF_APPEND write that the mount cannot inspect lands in a hole, or after one.

With CONTROL=1 the mount is in the caller's PID namespace.
"""

import os
import select
import signal
from pathlib import Path

from harness.cluster import (
    find_leader,
    get_mount_path,
    get_pid,
    list_names,
    run_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.disks import mount_faulty_disk, set_fault
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB
from harness.files import read_file
from harness.operations import mount_outside_pid_namespace
from harness.processes import Call, Worker, signal_processes

WRITE_OFFSET = 4 * KIB
# Longer than the 10 s for which a write waits for the other kernels.
FAULT_SECONDS = 12


def open_on_both_mounts():
    """Returns the descriptors of the writer and the appender, which have no leases."""
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    paths = [get_mount_path(0, "log"), f"{mount_outside_pid_namespace()}/log"]
    writer, appender = (os.open(path, os.O_RDWR | os.O_CREAT) for path in paths)
    assert os.pread(writer, 1, 0) == b""
    return writer, appender


def signal_appending_mount(signal_number):
    process_id = get_pid("extra-mount")
    if not IS_CONTROL:
        process_id = next(
            int(path.name) for path in Path("/proc").glob("[0-9]*") if f"PPid:\t{process_id}\n" in read_status(path)
        )
    signal_processes(signal_number, [process_id])


def read_status(process_path):
    try:
        return (process_path / "status").read_text()
    except OSError:
        return ""


def start_append(appender):
    return Call(os.pwritev, appender, [b"appended"], 0, os.RWF_APPEND)


def check_append(append):
    append.join()
    assert append.result == len(b"appended"), append.describe_outcome()
    offset = read_file(get_mount_path(0, "log")).find(b"appended")
    assert offset == WRITE_OFFSET + len(b"written"), f"the appended record has the offset {offset}"


def check_append_after_write(writer, appender, end_fault):
    """The append starts when the write has returned, which can be during the fault."""
    write = Call(os.pwrite, writer, b"written", WRITE_OFFSET)
    append = start_append(appender) if write.wait_for_end(FAULT_SECONDS) else None
    if append:
        append.wait_for_end(1)
    end_fault()
    write.join()
    assert write.result == len(b"written"), write.describe_outcome()
    check_append(append or start_append(appender))


def test_append_after_a_pause():
    writer, appender = open_on_both_mounts()
    signal_appending_mount(signal.SIGSTOP)
    check_append_after_write(writer, appender, lambda: signal_appending_mount(signal.SIGCONT))


def test_append_during_a_metadata_outage():
    writer, appender = open_on_both_mounts()
    signal_nodes(signal.SIGSTOP, member_names := list_names("metadata"))
    check_append_after_write(writer, appender, lambda: signal_nodes(signal.SIGCONT, member_names))


def test_append_after_an_open_at_a_new_leader():
    _, appender = open_on_both_mounts()
    leader_name = find_leader("metadata")
    signal_appending_mount(signal.SIGSTOP)
    stop_nodes([leader_name])
    writer = os.open(get_mount_path(1, "log"), os.O_WRONLY)
    check_append_after_write(writer, appender, lambda: signal_appending_mount(signal.SIGCONT))


def test_append_after_a_write_from_an_older_epoch():
    """The writer has a range lease, so its write needs no current map."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    mount_point = mount_outside_pid_namespace()
    writer = os.open(get_mount_path(0, "log"), os.O_WRONLY | os.O_CREAT)
    appender = os.open(f"{mount_point}/log", os.O_WRONLY)
    stop_nodes(list_names("storage")[:1])
    start_nodes(list_names("storage")[:1])
    wait_for_health()
    # A read gives only this mount the new map, whereas a save would pass it on.
    os.ftruncate(other_file := os.open(f"{mount_point}/other", os.O_RDWR | os.O_CREAT), 1)
    assert os.pread(other_file, 1, 0) == bytes(1)
    assert os.fstat(appender).st_size == 0
    os.pwrite(writer, b"written", WRITE_OFFSET)
    check_append(start_append(appender))


def test_append_after_a_lost_write():
    """All servers are killed before their journals have the write. A worker has the descriptors, because each
    subprocess would close them, and so save the write."""
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    server_names = list_names("storage")
    directories = [f"{CLUSTER_DIRECTORY}/data/{name}" for name in server_names]
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    for directory in directories:
        mount_faulty_disk(directory)
    start_cluster()
    wait_for_health()

    def set_faults(text):
        for directory in directories:
            set_fault(directory, text)

    paths, worker = [get_mount_path(0, "log"), f"{mount_outside_pid_namespace()}/log"], Worker()
    writer, appender = (worker.evaluate_expression(f"os.open('{path}', os.O_RDWR | os.O_CREAT)") for path in paths)
    worker.evaluate_expression(f"os.write({writer}, b'saved,'), os.fsync({writer}), len(os.pread({writer}, 1, 0))")
    process_descriptors = [os.pidfd_open(get_pid(name)) for name in server_names]
    set_faults("w hang 0 journal")
    assert worker.evaluate_expression(f"os.write({writer}, b'unsaved,')") == len(b"unsaved,")
    signal_nodes(signal.SIGKILL, server_names)
    set_faults("w eio 100 journal")
    for descriptor in process_descriptors:
        select.select([descriptor], [], [])
    set_faults("")
    start_nodes(server_names)
    wait_for_health()
    assert worker.evaluate_expression(f"os.pwritev({appender}, [b'appended'], 0, os.RWF_APPEND)") == len(b"appended")
    text = worker.evaluate_expression(f"os.pread({appender}, 100, 0).decode()")
    assert text in ["saved,appended", "saved,unsaved,appended"], f"the file has {text!r}"
