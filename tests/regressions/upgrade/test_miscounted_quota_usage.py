"""The usage that the previous release has miscounted stays after `upgrade finish`."""

import os

import pytest
from harness.cluster import get_mount_path, mount_all, run_epochfs, unmount_all
from harness.commands import get_quota
from harness.environment import IS_CONTROL, MIB, OLD_BINARY
from harness.files import write_file
from harness.operations import upgrade_nodes, wait_for_command
from harness.processes import poll_until
from harness.users import start_shared_cluster


def upgrade_cluster():
    unmount_all()
    upgrade_nodes()
    mount_all()
    wait_for_command("upgrade", "finish", timeout=120)


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
@pytest.mark.xfail(reason="raising the feature version starts no recount", strict=False)
def test_quotas_count_the_stored_bytes_after_the_upgrade():
    start_shared_cluster(server_count=4, mount_count=1, binary=OLD_BINARY)
    sparse_tree, linked_tree = trees = [get_mount_path(0, name) for name in ["sparse", "linked"]]
    for tree in trees:
        tree.mkdir()
        run_epochfs("quota", "set", tree, "--bytes", "8MiB", binary=OLD_BINARY)
    if IS_CONTROL:
        upgrade_cluster()
    for _ in range(4):
        write_file(sparse_tree / "table", bytes(MIB), 100 * MIB)
    (linked_tree / "inner").mkdir()
    write_file(linked_tree / "file", bytes(MIB))
    os.link(linked_tree / "file", linked_tree / "inner/link")
    os.rename(linked_tree / "inner", get_mount_path(0, "outside"))
    if not IS_CONTROL:
        upgrade_cluster()
    poll_until(lambda: all(get_quota(tree)["used_bytes"] == MIB for tree in trees), 5)
    assert [get_quota(tree)["used_bytes"] for tree in trees] == [MIB, MIB]
