"""`restore namespace` does not wait for leases, so a cut-off mount reads cached data that a later save has replaced.

With CONTROL=1 the mount keeps its links.
"""

import signal

from harness.cluster import get_mount_path, list_names, run_epochfs, show_epochfs, start_nodes, stop_nodes
from harness.environment import IS_CONTROL, STATE_DIRECTORY, SetupError, log_message
from harness.files import write_file
from harness.links import block_links, start_filtered_cluster
from harness.operations import reset_service
from harness.processes import Worker


def test_cut_off_mount_reads_cache_after_restore():
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 16)
    write_file(get_mount_path(0, "file"), b"old")
    stop_nodes(["mount-0"], signal.SIGTERM)
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    reader = Worker()
    descriptor = reader.evaluate_expression(f"os.open('{get_mount_path(1, 'file')}', os.O_RDONLY)")
    read_expression = f"os.pread({descriptor}, 3, 0)"
    if (result := reader.evaluate_expression(read_expression)) != b"old":
        raise SetupError(f"the first read gives {result}")
    if not IS_CONTROL:
        block_links([("mount-1", name) for name in list_names("map", "metadata", "storage")])
    log_message("the metadata service loses its state")
    reset_service("metadata")
    show_epochfs("restore", "namespace", STATE_DIRECTORY / "backup").check_returncode()
    start_nodes(["mount-0"])
    write_file(get_mount_path(0, "file"), b"new")
    # An error or a blocked call is accepted.
    result = reader.evaluate_expression(read_expression, 5)
    log_message("the read after the save gives", result)
    assert result != b"old", "mount-1 has returned data that is older than a saved write"
