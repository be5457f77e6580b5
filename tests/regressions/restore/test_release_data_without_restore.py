"""`restore release-data` succeeds on a metadata service that has restored nothing, and deletes the contents of all
files.

The operator runs the two commands of docs/operators/recovery.md in order, and the first one fails because the backup is not
yet reachable. With CONTROL=1, `restore release-data` runs only after the successful restore.
"""

import random
import time

from harness.cluster import get_mount_point, mount_all, run_epochfs, show_epochfs, start_cluster, unmount_all
from harness.environment import IS_CONTROL, MIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service
from harness.processes import call_with_timeout


def test_release_data_without_restore():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 256)
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    contents = {f"file-{index}": random.randbytes(MIB) for index in range(10)}
    for name, data in contents.items():
        write_file(f"{mount}/{name}", data)
    run_epochfs("backup", "namespace", backup_path)
    unmount_all()
    reset_service("metadata")
    show_epochfs("restore", "namespace", f"{backup_path}-missing")
    if not IS_CONTROL:
        show_epochfs("restore", "release-data")
    time.sleep(5)
    show_epochfs("restore", "namespace", backup_path).check_returncode()
    run_epochfs("restore", "release-data")
    time.sleep(3)
    mount_all()
    lost_count = sum(
        call_with_timeout(lambda name=name: read_file(f"{mount}/{name}"), 70) != data for name, data in contents.items()
    )
    assert not (lost_count), f"{lost_count} of {len(contents)} files of the backup have lost their contents"
