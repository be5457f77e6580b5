"""A namespace restore before `upgrade finish` locks out the mounts of c66a8388, while the cluster reports feature
version 4.

The nodes run the new release, and the clients still have c66a8388. With CONTROL=1, the metadata members restart with
their directories, and nothing is restored.
"""

import signal

import pytest
from harness.cluster import (
    get_json,
    get_mount_point,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import IS_CONTROL, MIB, OLD_BINARY, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service, upgrade_nodes


@pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of the previous release")
def test_namespace_restore_during_upgrade():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 64, binary=OLD_BINARY)
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    write_file(f"{mount}/saved", b"x" * MIB)
    upgrade_nodes()
    run_epochfs("backup", "namespace", backup_path)
    unmount_all()
    if IS_CONTROL:
        stop_nodes(list_names("metadata"), signal.SIGTERM)
        start_nodes(list_names("metadata"))
    else:
        reset_service("metadata")
        show_epochfs("restore", "namespace", backup_path).check_returncode()
    feature_version = get_json("upgrade", "status")["feature_version"]
    result = start_nodes(["mount-0"], binary=OLD_BINARY, check=False)
    log_message(
        f"feature_version={feature_version}; the mount of c66a8388 starts with status {result.returncode}",
        result.stderr,
    )
    assert result.returncode == 0, (
        f"c66a8388 cannot mount, although `upgrade finish` has not run and `upgrade status` shows version {feature_version}"
    )
    assert read_file(f"{mount}/saved") == b"x" * MIB, "the saved file has other contents"
