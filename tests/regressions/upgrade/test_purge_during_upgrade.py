"""A new leader removes nothing on the evidence that feature version 4 has, and ignores no `chattr +i`."""

import pytest
from harness.clocks import DAY_SECONDS, set_clock_offset, set_passed_time, start_cluster_with_clock_offsets
from harness.cluster import get_json, get_mount_path, mount_all, run_epochfs, show_epochfs, unmount_all
from harness.environment import OLD_BINARY
from harness.files import write_file
from harness.operations import upgrade_nodes, wait_for_command
from harness.processes import run_program


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_purge_period_starts_again_at_upgrade_finish():
    start_cluster_with_clock_offsets(server_count=4, mount_count=1, binary=OLD_BINARY)
    tree = get_mount_path(0, "scratch")
    (checkpoint := tree / "step").mkdir(parents=True)
    for directory in (tree, checkpoint):
        write_file(directory / "file", b"data")
    run_epochfs("policy", "set", tree, "--purge-unused-after", "2d", binary=OLD_BINARY)
    unmount_all()
    upgrade_nodes()
    mount_all()
    run_epochfs("checkpoint", "commit", checkpoint)
    assert run_program("chattr", "+i", checkpoint, check=False).returncode != 0
    set_clock_offset(3 * DAY_SECONDS)
    assert "upgrade finish" in show_epochfs("purge", tree).stderr

    wait_for_command("upgrade", "finish")
    wait_for_command("purge", tree)
    assert (tree / "file").exists()
    set_passed_time(3 * DAY_SECONDS)
    assert get_json("purge", tree)["file_count"] == 1
