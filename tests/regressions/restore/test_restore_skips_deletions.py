"""A server keeps its position in the lost namespace's deletion log, and skips the restored namespace's deletions.

`verify` then reports differing copies until `restore release-data`. With CONTROL=1, the server keeps its links.
"""

import time

from harness.cluster import get_mount_path, list_names, run_epochfs, show_epochfs, wait_for_health
from harness.environment import IS_CONTROL, STATE_DIRECTORY
from harness.files import write_file
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.operations import restore_namespace
from harness.processes import poll_until


def test_restore_skips_deletions():
    start_filtered_cluster("--servers", 5, "--mounts", 1, "--groups", 16)
    paths = [get_mount_path(0, f"file-{index}") for index in range(30)]
    for path in paths:
        write_file(path, b"x" * 100_000)
    for path in paths[:10]:
        path.unlink()
    run_epochfs("backup", "namespace", backup_path := STATE_DIRECTORY / "backup")
    time.sleep(5)
    if not IS_CONTROL:
        block_links([("storage-0", name) for name in list_names("metadata")])
    restore_namespace(backup_path)
    for path in paths[10:]:
        path.unlink()
    restore_links()
    wait_for_health()
    run_epochfs("migration", "wait")
    assert poll_until(lambda: show_epochfs("verify").returncode == 0, 60)
