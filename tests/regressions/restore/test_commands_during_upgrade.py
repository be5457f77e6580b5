"""The operator's commands, while some nodes still run release 0.1.0."""

import signal

import pytest
from harness.cluster import (
    find_leader,
    get_health,
    get_json,
    get_mount_path,
    get_node,
    list_names,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import BINARY, OLD_BINARY
from harness.files import write_file
from harness.links import block_ports, get_group_prefix
from harness.operations import upgrade_nodes
from harness.processes import run_program, wait_until

pytestmark = pytest.mark.skipif(not OLD_BINARY, reason="EPOCHFS_PREVIOUS does not name a build of release 0.1.0")


def start_previous_release():
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 16, binary=OLD_BINARY)
    write_file(get_mount_path(0, "file"), b"saved")


def test_status_with_earlier_metadata_leader():
    start_previous_release()
    leader_name = find_leader("metadata")
    stop_nodes([next(name for name in list_names("metadata") if name != leader_name)])
    wait_until(lambda: get_health() == "degraded", 60, "the health `degraded`")


def test_remove_lost_with_earlier_map_leader():
    start_previous_release()
    names = get_json("locate", "/file")["stripes"][0]["servers"]
    stop_nodes(names, signal.SIGTERM)
    wait_until(lambda: sum(not server["is_up"] for server in get_json("status")["servers"]) == 3, 60, "the detection")
    assert show_epochfs("server", "remove", "--lost", *names).returncode != 0


def test_finish_with_unreachable_earlier_server():
    start_previous_release()
    upgrade_nodes()
    unmount_all()
    stop_nodes(["storage-0"], signal.SIGTERM)
    start_nodes(["storage-0"], binary=OLD_BINARY)
    wait_for_health()
    block_ports([get_node("storage-0")["address"].split(":")[1]])
    result = run_program(*get_group_prefix(0), BINARY, "upgrade", "finish", check=False)
    assert result.returncode != 0
    assert "storage-0" in result.stderr
