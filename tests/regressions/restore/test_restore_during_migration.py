"""Copies that differ by overwrites, conversions and an unfinished backfill must not make a restore list intact files."""

import os
import random

from harness.cluster import get_json, get_mount_path, mount_all, run_epochfs, start_cluster, unmount_all
from harness.environment import KIB, MIB, STATE_DIRECTORY
from harness.files import check_file
from harness.operations import reset_service, wait_for_command


def change_files(contents):
    for name, data in contents.items():
        with open(get_mount_path(0, name), "r+b" if data else "wb", buffering=0) as file:
            del data[file.truncate(random.randint(len(data) // 2, len(data))) :]
            # The strided writes give each group more extents than one reply lists.
            writes = [(random.randrange(4 * MIB), random.choice([100, 70 * KIB, 2 * MIB])) for _ in range(8)]
            writes += [(offset, 100) for offset in range(random.randrange(KIB), 4 * MIB, KIB)]
            for index, (offset, length) in enumerate(writes):
                data.extend(bytes(max(0, offset - len(data))))
                data[offset : offset + length] = chunk = random.randbytes(length)
                assert os.pwrite(file.fileno(), chunk, offset) == length
                if index < 8:
                    os.fsync(file.fileno())


def test_restore_during_migration():
    start_cluster("--servers", 8, "--mounts", 1, "--groups", 4)
    contents, backup_path = {f"file-{index}": bytearray() for index in range(6)}, STATE_DIRECTORY / "backup"
    change_files(contents)
    run_epochfs("migration", "set", "--max-rate", "256KiB")
    for name in ["storage-0", "storage-1"]:
        run_epochfs("server", "drain", name)
        change_files(contents)
    unmount_all()
    wait_for_command("backup", "namespace", backup_path)
    reset_service("metadata")
    run_epochfs("coding", "convert")
    wait_for_command("restore", "namespace", backup_path)
    assert not any(get_json("restore", "namespace", backup_path)["missing_data"].values())
    mount_all()
    for name, data in contents.items():
        check_file(get_mount_path(0, name), bytes(data))
