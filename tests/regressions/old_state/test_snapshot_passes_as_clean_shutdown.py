"""Two members on block-level snapshots lose a saved file. With CONTROL=1, the disks are current."""

import signal
import subprocess
import time

from harness.cluster import (
    get_mount_point,
    list_names,
    mount_all,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, log_message
from harness.files import read_file, write_file
from harness.processes import call_with_timeout


def test_snapshot_passes_as_clean_shutdown():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    old_data, new_data = b"a" * 64 * KIB, b"b" * 64 * KIB
    names = list_names("metadata")

    def run_shell(command):
        return subprocess.run(command, shell=True, check=True, cwd=f"{CLUSTER_DIRECTORY}/data")

    write_file(paths[0] + "-old", old_data)
    stop_nodes(names, signal.SIGTERM)
    for name in names[:2]:
        run_shell(f"mkfs.ext4 -q -d {name} {name}.image 512M && mount -o loop {name}.image {name}")
    start_nodes(names)
    wait_for_health()
    time.sleep(2)
    stop_nodes(names, signal.SIGTERM)
    for name in names[:2]:
        run_shell(f"umount {name} && cp {name}.image {name}.snapshot && mount -o loop {name}.image {name}")
    start_nodes(names[:3])
    write_file(paths[0], new_data)
    unmount_all()
    stop_nodes(names[:3])
    for name in [] if IS_CONTROL else names[:2]:
        run_shell(f"umount {name} && mount -o loop {name}.snapshot {name}")
    start_nodes(names[:2] + names[3:], check=False, timeout=10)
    time.sleep(12)
    start_nodes([names[2]], check=False, timeout=10)
    mount_all()
    result = call_with_timeout(lambda: read_file(paths[1]), 70)
    log_message("read:", repr(result)[:60])
    assert not (isinstance(result, (bytes, FileNotFoundError)) and result != new_data), (
        f"the read of a saved file returns {repr(result)[:60]}"
    )
