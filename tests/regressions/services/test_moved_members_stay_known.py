"""Running processes lost the members of a service after a quick move of all, or through the list of a former member."""

import json
import re
import signal
import urllib.request

from harness.cluster import (
    find_leader_of_complete_service,
    get_mount_path,
    list_names,
    read_log,
    run_epochfs,
    serve_node,
    spawn_node,
    start_cluster,
    stop_nodes,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY
from harness.operations import wait_for_command
from harness.processes import run_forked_call, wait_until

MOUNT_COUNT = 2


def start_new_members(count):
    """Returns their addresses, which only the administrator's file gets."""
    addresses = [f"127.0.0.1:{7200 + index}" for index in range(count)]
    for index, address in enumerate(addresses):
        node = f"new-metadata-{index}={address}"
        run_epochfs("init", CLUSTER_DIRECTORY, "--metadata", node, "--data-directory", CLUSTER_DIRECTORY / "data")
        serve_node("metadata", f"new-metadata-{index}")
    path = CLUSTER_DIRECTORY / "admin.toml"
    prefix = "metadata_addresses = " + json.dumps(addresses)[:-1] + ", "
    path.write_text(re.sub(r"(?m)^metadata_addresses = \[", prefix, path.read_text()))
    return addresses


def replace_members(names, addresses):
    for name, address in zip(names, addresses, strict=True):
        wait_for_command("member", "add", "metadata", address, "--replace", name)
        stop_nodes([name], signal.SIGTERM)


def start_and_list_leader_last():
    start_cluster("--servers", 3, "--mounts", MOUNT_COUNT, "--groups", 8)
    wait_for_health()
    leader = find_leader_of_complete_service("metadata")
    return sorted(list_names("metadata"), key=lambda name: name == leader)


def assert_mounts_work(name):
    for index in range(MOUNT_COUNT):
        outcome = run_forked_call(get_mount_path(index, f"{name}-{index}").mkdir, 60)
        assert outcome == "ok", f"mkdir on mount {index} has the outcome {outcome}"


def has_page_metadata_members():
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open("http://127.0.0.1:7080/overview.json", timeout=60) as response:
        return "new-metadata-0" in response.read().decode()


def test_mounts_and_idle_status_page_follow_a_scripted_move_of_all_members():
    names = start_and_list_leader_last()
    spawn_node("web", "web")
    wait_until(lambda: "http://" in read_log("web"), 60, "the start of the status page")
    replace_members(names, start_new_members(5))
    assert_mounts_work("directory")
    wait_until(has_page_metadata_members, 60, "the new members on the status page")


def test_former_member_hides_no_current_one():
    names = start_and_list_leader_last()
    addresses = start_new_members(5)
    stop_nodes(names[:1], signal.SIGTERM)
    replace_members(names, addresses)
    assert_mounts_work("before")
    # It lists only the members of the mounts' file, which have all stopped.
    serve_node("metadata", names[0])
    wait_for_health()
    stop_nodes([find_leader_of_complete_service("metadata")])
    assert_mounts_work("after")
