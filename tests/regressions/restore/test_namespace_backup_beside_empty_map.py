"""`backup namespace` succeeds while the map service is empty, and its restore returns zeros for deleted data.

The regular backup runs between the start of the emptied map members and `restore map`. With CONTROL=1, it runs
after `restore map`.
"""

import os
import time

from harness.cluster import (
    get_mount_point,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    unmount_all,
    wait_for_health,
)
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.operations import reset_service


def test_namespace_backup_beside_empty_map():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 64)
    mount, map_path, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/map", f"{STATE_DIRECTORY}/namespace"
    write_file(f"{mount}/deleted", b"d" * 100_000)
    write_file(f"{mount}/unchanged", b"u" * 100_000)
    os.truncate(f"{mount}/unchanged", 10)
    write_file(f"{mount}/unchanged", b"end", offset=200_000)
    run_epochfs("backup", "map", map_path)
    reset_service("map")
    backup = None if IS_CONTROL else show_epochfs("backup", "namespace", backup_path)
    run_epochfs("restore", "map", map_path)
    wait_for_health()
    if backup is None or backup.returncode != 0:
        run_epochfs("backup", "namespace", backup_path)
    os.unlink(f"{mount}/deleted")
    time.sleep(3)
    unmount_all()
    reset_service("metadata")
    show_epochfs("restore", "namespace", backup_path).check_returncode()
    mount_all()
    violations = []
    if os.path.exists(f"{mount}/deleted") and (data := read_file(f"{mount}/deleted")) != b"d" * 100_000:
        violations.append(f"the deleted file is restored with {data.count(0)} zeros in its {len(data)} bytes")
    if not os.path.exists(f"{mount}/unchanged"):
        violations.append("the unchanged file is missing from its path")
    assert not (violations), "; ".join(violations)
