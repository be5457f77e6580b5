"""`server continue-without` with two old disks returns old data. With CONTROL=1, the disks are current."""

import signal

from harness.cluster import (
    get_mount_point,
    list_names,
    run_epochfs,
    show_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.disks import copy_directory, restore_directory
from harness.environment import IS_CONTROL, KIB, log_message
from harness.files import read_file, write_file
from harness.processes import call_with_timeout, poll_until


def test_server_continuation_reads_old_data():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    old_data, new_data = b"a" * 64 * KIB, b"b" * 64 * KIB
    names = list_names("storage")
    write_file(paths[0], old_data)
    for name in names[:2]:
        copy_directory(name)
    write_file(paths[0], new_data * 2)
    signal_nodes(signal.SIGSTOP, names)
    stop_nodes(names)
    for name in [] if IS_CONTROL else names[:2]:
        restore_directory(name)
    start_nodes(names[:2])
    poll_until(lambda: "continue-without" in run_epochfs("status").stdout, 20)
    if show_epochfs("server", "continue-without", names[2], "--accept-loss-if-restored").returncode:
        start_nodes(names[2:])
    result = call_with_timeout(lambda: read_file(paths[1]), 70)
    log_message("read:", repr(result)[:40])
    assert not (isinstance(result, bytes) and result != new_data * 2), (
        f"the read of saved data returns {result.count(b'a')} old bytes and {result.count(0)} zeros without an error"
    )
