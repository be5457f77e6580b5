"""A member that has just restarted with an empty directory counted as the former one, so the health was `ok` too early."""

import signal

import pytest
from harness.cluster import (
    empty_directories,
    find_leader,
    get_health,
    get_mount_path,
    list_names,
    run_epochfs,
    serve_node,
    start_cluster,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.metrics import sum_node_metric
from harness.operations import list_followers, reset_service
from harness.processes import wait_until


def test_members_can_be_emptied_in_turn_whenever_the_health_is_ok():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    get_mount_path(0, "saved").write_text("saved")
    wait_for_health()
    for name in list_followers("metadata")[:3]:
        stop_nodes([name], signal.SIGTERM)
        empty_directories([name])
        serve_node("metadata", name)
        wait_until(lambda: get_health() == "ok", 90, f"the health `ok` after {name} was emptied")
    get_mount_path(0, "new").touch()
    assert get_mount_path(0, "saved").read_text() == "saved"


@pytest.mark.parametrize("service", ["map", "metadata"])
def test_status_names_the_restore_for_an_emptied_majority(service):
    start_cluster("--servers", 3, "--mounts", 0, "--groups", 4)
    wait_for_health()
    names = list_names(service)[:3]
    stop_nodes(names)
    empty_directories(names)
    for name in names:
        serve_node(service, name)

    def has_remedy():
        output = run_epochfs("status", "--request-timeout", "3s", check=False).stdout
        return f"Most members of the {service} service are empty" in output and "epochfs restore" in output

    wait_until(has_remedy, 60, "the remedy")


def wait_for_leader_metric(name, expected_value):
    def has_value():
        return sum_node_metric(find_leader("metadata"), name) == expected_value

    wait_until(has_value, 60, f"the value {expected_value} of {name}")


def test_metrics_show_what_lowers_the_health_of_the_metadata_service():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    get_mount_path(0, "saved").write_text("saved")
    unmount_all()
    wait_for_leader_metric("epochfs_raft_usable_voters", 5)
    wait_for_leader_metric("epochfs_metadata_namespace_refused", 0)
    stop_nodes(list_followers("metadata")[:1])
    wait_for_leader_metric("epochfs_raft_usable_voters", 4)
    reset_service("metadata")
    wait_for_leader_metric("epochfs_metadata_namespace_refused", 1)
