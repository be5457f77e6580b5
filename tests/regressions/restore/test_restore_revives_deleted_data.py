"""A server that is down at a namespace restore brings deleted bytes back into restored files.

Files are empty at the backup, like the new outputs of a running job. They are then written, and deleted while one
server is down. The namespace is restored, and the server returns. With CONTROL=1, it returns before the metadata
service is lost.
"""

import os
import random
import time

from harness.cluster import (
    get_health,
    get_mount_point,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import IS_CONTROL, KIB, MIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service, restore_beside_down_server


def test_restore_revives_deleted_data():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 64, "--stripe-size", "64KiB")
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    write_file(f"{mount}/other", random.randbytes(8 * MIB))  # Every group has data, so the server keeps its copies.
    names = [f"file-{index}" for index in range(40)]
    for name in names:
        write_file(f"{mount}/{name}", b"")
    run_epochfs("backup", "namespace", backup_path)
    for name in names:
        write_file(f"{mount}/{name}", b"DELETED!" * 8 * KIB)
    time.sleep(2)
    stop_nodes(["storage-0"])
    for name in names:
        os.unlink(f"{mount}/{name}")
    time.sleep(5)
    if IS_CONTROL:
        start_nodes(["storage-0"])
        time.sleep(5)
    unmount_all()
    reset_service("metadata")
    if IS_CONTROL:
        show_epochfs("restore", "namespace", backup_path).check_returncode()
    else:
        restore_beside_down_server(backup_path, "storage-0")
    time.sleep(3)
    run_epochfs("migration", "wait")
    run_epochfs("restore", "release-data")
    wait_for_health()

    mount_all()
    restored_names = [
        name for name in names if os.path.exists(f"{mount}/{name}") and os.path.getsize(f"{mount}/{name}") == 0
    ]
    for name in restored_names:
        write_file(f"{mount}/{name}", b"end", offset=64 * KIB)
    unmount_all()
    mount_all()
    wrong_names = [name for name in restored_names if read_file(f"{mount}/{name}") != bytes(64 * KIB) + b"end"]
    log_message(f"health={get_health()}", [(name, read_file(f"{mount}/{name}")[:8]) for name in wrong_names[:3]])
    verification = run_epochfs("verify", check=False)
    log_message("verify:", verification.returncode, (verification.stdout + verification.stderr)[:400])
    assert not (wrong_names) and verification.returncode == 0, (
        f"{len(wrong_names)} of {len(restored_names)} restored files return deleted bytes in a hole, and `verify` exits "
        f"with {verification.returncode}"
    )
