"""Ordinary faults beside the waits that protect the services from old disks. CONTROL=1 leaves one fault out."""

import os
import signal

from harness.cluster import (
    find_leader,
    find_leader_of_complete_service,
    get_json,
    get_mount_path,
    get_status,
    list_names,
    run_epochfs,
    serve_node,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import IS_CONTROL, KIB
from harness.files import check_file, write_file
from harness.links import block_links, start_filtered_cluster
from harness.processes import run_forked_call, wait_until

DATA = os.urandom(100 * KIB)


def stop_server(name):
    def is_replaced():
        status = get_json("status")
        is_up = any(server["name"] == name and server["is_up"] for server in status["servers"])
        return not is_up and status["groups"]["changing"] == 0

    stop_nodes([name], signal.SIGTERM)
    wait_until(is_replaced, 60, f"the replacement of {name}")


def check_new_file():
    assert run_forked_call(lambda: write_file(get_mount_path(0, "new"), DATA), 120) == "ok"


def test_one_missing_server_after_sequential_shutdown():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    names = list_names("storage")
    for name in names:
        stop_server(name)
    stop_nodes(list_names("map"), signal.SIGTERM)
    start_nodes(list_names("map"))
    for name in names if IS_CONTROL else names[:-1]:
        serve_node("storage", name)
    check_new_file()


def test_restarted_map_leader_needs_no_servers():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 8)
    write_file(get_mount_path(0, "file"), DATA)
    if not IS_CONTROL:
        stop_server("storage-0")
    for _ in range(10):
        stop_nodes([leader := find_leader_of_complete_service("map")])
        serve_node("map", leader)
        if find_leader("map") == leader:
            break
    assert run_forked_call(lambda: check_file(get_mount_path(1, "file"), DATA), 70) == "ok", get_status()


def test_unconfirmed_map_gives_no_empty_damage_list():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16)
    run_epochfs("coding", "off")
    write_file(get_mount_path(0, "file"), DATA)
    lost_names = get_json("locate", "/file")["stripes"][0]["servers"]
    stop_nodes(list_names("map") + lost_names)
    start_nodes(list_names("map"))
    find_leader("map")
    if IS_CONTROL:
        run_epochfs("server", "continue-without", *lost_names, "--accept-loss-if-restored")
    result = show_epochfs("locate", "--damaged", "--request-timeout", "10s")
    assert "/file" in result.stdout or "map service answered" in result.stderr, "the list omits the lost file"


def test_metadata_leader_without_map_service_is_replaced():
    start_filtered_cluster("--servers", 3, "--mounts", 1, "--groups", 8)
    leader = find_leader_of_complete_service("metadata")
    if not IS_CONTROL:
        stop_nodes([name for name in list_names("metadata") if name != leader][:2])
    block_links([(leader, name) for name in list_names("map")])
    check_new_file()
