"""A second `restore namespace` repeats inode and data IDs, so a new file returns the bytes of an earlier one.

It also repeats the generation, so `fsync` of a restored file that was shrunk twice in between never returns.

The operator restores a backup, clients work, and the operator restores the backup again. With CONTROL=1, the
first restore is omitted.
"""

import os

from harness.cluster import get_health, get_mount_point, mount_all, run_epochfs, start_cluster, unmount_all
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import restore_namespace
from harness.processes import Worker


def test_second_restore_repeats_ids():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 256)
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    write_file(f"{mount}/old", b"o" * MIB)
    run_epochfs("backup", "namespace", backup_path)
    if not IS_CONTROL:
        restore_namespace(backup_path)
    earlier_inodes = set()
    for index in range(8):
        write_file(f"{mount}/private-{index}", b"SECRET!\n" * (MIB // 8))
        os.chmod(f"{mount}/private-{index}", 0o600)
        earlier_inodes.add(os.stat(f"{mount}/private-{index}").st_ino)
    os.truncate(f"{mount}/old", MIB // 2)
    os.truncate(f"{mount}/old", MIB // 4)
    restore_namespace(backup_path)

    for index in range(8):
        write_file(f"{mount}/new-{index}", b"end", offset=MIB)
    unmount_all()
    mount_all()
    repeated_count = wrong_count = 0
    for index in range(8):
        inode, data = os.stat(f"{mount}/new-{index}").st_ino, read_file(f"{mount}/new-{index}")
        repeated_count += inode in earlier_inodes
        wrong_count += data != bytes(MIB) + b"end"
        log_message(f"new-{index}: inode={inode} is_repeated={inode in earlier_inodes} first_bytes={data[:16]}")
    worker = Worker()
    descriptor = worker.evaluate_expression(f"os.open('{mount}/old', os.O_WRONLY)")
    save_result = worker.evaluate_expression(f"os.pwrite({descriptor}, b'n', 0), os.fsync({descriptor})", timeout=70)
    log_message(f"write and fsync of the restored file: {save_result}; health={get_health()}")
    assert not (repeated_count) and not (wrong_count) and save_result == (1, None), (
        f"{repeated_count} of 8 new files repeat an inode ID, {wrong_count} return another file's bytes in a hole, "
        f"and the save of a restored file gives: {save_result}"
    )
