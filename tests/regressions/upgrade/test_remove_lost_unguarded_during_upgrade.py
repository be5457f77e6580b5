"""While the map leader runs 0.1.0, `server remove --lost` gives up last copies without `--accept-data-loss`.

All storage servers and the command have the new release. Three servers are stopped, and their disks are intact.
CONTROL=1 also upgrades the map service, without `upgrade finish`.
"""

import signal

import pytest
from harness.cluster import (
    get_json,
    get_mount_point,
    list_names,
    read_log,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import IS_CONTROL, OLD_BINARY, log_message
from harness.files import write_file
from harness.operations import are_members_reachable, wait_for_command
from harness.processes import wait_until


def upgrade_named_nodes(names):
    """Restarts `names` in turn with BINARY."""
    for name in names:
        if name.startswith("storage"):
            wait_for_command("server", "ok-to-stop", name)
        wait_until(are_members_reachable, 60, "all members")
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
    wait_until(are_members_reachable, 60, "all members")


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of release 0.1.0")
def test_remove_lost_unguarded_during_upgrade():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 64, binary=OLD_BINARY)
    for index in range(300):
        write_file(f"{get_mount_point(0)}/file-{index}", b"saved")
    upgrade_named_nodes(list_names("storage") + (list_names("map") if IS_CONTROL else []))
    run_epochfs("migration", "wait")
    names = get_json("locate", "/file-0")["stripes"][0]["servers"]
    stop_nodes(names, signal.SIGTERM)
    wait_until(lambda: sum(not server["is_up"] for server in get_json("status")["servers"]) == 3, 30, "detection")
    dry_run = show_epochfs("server", "remove", "--lost", "--dry-run", *names)
    result = show_epochfs("server", "remove", "--lost", *names)
    log_message("start with the intact disks:", start_nodes(names, check=False, timeout=20).returncode)
    if result.returncode == 0:
        log_message(read_log(names[0]).splitlines()[-1])
        lost_count = sum(file["is_lost"] for file in get_json("locate", "--damaged"))
        pytest.fail(
            f"the dry run exited with {dry_run.returncode} and the removal with 0; {lost_count} of 300 files are lost"
        )
