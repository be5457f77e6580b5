"""`restore namespace` does not fence the sessions of the lost namespace, so their writes replace saved data.

Four mounts write the same files. Three of them hang (SIGSTOP), so the operator cannot unmount them before the
restore. After the restore, a new mount saves the files, and the three mounts resume. With CONTROL=1, the
namespace is not lost and restored, and the three mounts are evicted with `client evict` instead.
"""

import os
import signal
import time

from harness.cluster import (
    get_json,
    get_mount_point,
    run_epochfs,
    show_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, MIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service
from harness.processes import Worker

BLOCK_BYTES = 64 * KIB
STALE_NAMES = ["mount-1", "mount-2", "mount-3"]


def test_restore_does_not_fence_old_sessions():
    start_cluster("--servers", 6, "--mounts", 4, "--groups", 256)
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    file_names = [f"file-{index}" for index in range(6)]
    for name in file_names:
        write_file(f"{mount}/{name}", b"A" * MIB)
    run_epochfs("backup", "namespace", backup_path)
    writers = []
    for name in file_names:
        workers = [Worker() for _ in STALE_NAMES]
        descriptors = [
            worker.evaluate_expression(f"os.open('{CLUSTER_DIRECTORY}/{mount_name}/{name}', os.O_RDWR)")
            for worker, mount_name in zip(workers, STALE_NAMES)
        ]
        writers += zip(workers, descriptors)
    # Overlapping reads and writes end the range leases, so that each write goes to the storage servers.
    for _ in range(10):
        for worker, descriptor in writers:
            worker.evaluate_expression(
                f"os.pwrite({descriptor}, b'B' * 100, 0), os.pread({descriptor}, 100, 0), os.fsync({descriptor})"
            )
    signal_nodes(signal.SIGSTOP, STALE_NAMES)
    stop_nodes(["mount-0"], signal.SIGTERM)
    if IS_CONTROL:
        for client in get_json("client", "list"):
            run_epochfs("client", "evict", client["session_id"], check=False)
    else:
        reset_service("metadata")
        show_epochfs("restore", "namespace", backup_path).check_returncode()
    start_nodes(["mount-0"])
    for name in file_names:
        write_file(f"{mount}/{name}", b"N" * BLOCK_BYTES)
    time.sleep(float(os.environ.get("PAUSE_SECONDS", "0")))

    for worker, descriptor in writers:
        worker.send_expression(f"os.pwrite({descriptor}, b'S' * {BLOCK_BYTES}, 0)")
    time.sleep(0.5)
    signal_nodes(signal.SIGCONT, STALE_NAMES)
    log_message("writes of the evicted mounts:", [worker.receive_result() for worker, _ in writers])
    time.sleep(2)
    stop_nodes(["mount-0"], signal.SIGTERM)
    start_nodes(["mount-0"])
    contents = [read_file(f"{mount}/{name}")[:BLOCK_BYTES] for name in file_names]
    log_message("first bytes:", [data[:4] for data in contents])
    wrong_count = sum(data != b"N" * BLOCK_BYTES for data in contents)
    assert not (wrong_count), f"evicted mounts have overwritten saved data in {wrong_count} of {len(file_names)} files"
