"""Two metadata members return on snapshots of a clean shutdown, with the only member that has missed their restart."""

import signal

from harness.cluster import (
    find_leader_of_complete_service,
    get_mount_path,
    get_status,
    list_names,
    serve_node,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.processes import run_program, wait_until


def run_in_data_directory(command):
    run_program("sh", "-c", f"cd {CLUSTER_DIRECTORY}/data && {command}")


def get_service_state():
    """Returns `waiting` or `serving`, or None during the start."""
    status = get_status("--request-timeout", "5s")
    if any(diagnosis["kind"] == "member_awaited" for diagnosis in status.get("diagnoses", [])):
        return "waiting"
    return "serving" if any(row["service"] == "metadata" for row in status.get("members", [])) else None


def test_snapshots_beside_two_missing_members():
    start_filtered_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    leader = find_leader_of_complete_service("metadata")
    names = sorted(list_names("metadata"), key=lambda name: name == leader)
    restored_names, lagging_name, current_names = names[:2], names[2], names[3:]
    stop_nodes(restored_names, signal.SIGTERM)
    for name in restored_names:
        run_in_data_directory(f"mkfs.ext4 -q -d {name} {name}.image 512M && mount -o loop {name}.image {name}")
    start_nodes(restored_names)
    wait_for_health()

    stop_nodes(restored_names, signal.SIGTERM)
    # With shorter logs they cannot lead, and no other leader can record a position that the lagging member lacks.
    get_mount_path(0, "first").mkdir()
    block_links([(name, map_name) for name in current_names for map_name in list_names("map")])
    stop_nodes([lagging_name], signal.SIGTERM)
    for name in restored_names:
        run_in_data_directory(f"umount {name} && cp {name}.image {name}.snapshot && mount -o loop {name}.image {name}")
    start_nodes(restored_names)
    get_mount_path(0, "confirmed").mkdir()
    stop_nodes(restored_names + current_names)
    for name in restored_names:
        run_in_data_directory(f"umount {name} && mount -o loop {name}.snapshot {name}")

    restore_links()
    for name in [*restored_names, lagging_name]:
        serve_node("metadata", name)
    assert wait_until(get_service_state, 90, "the start of the metadata service") == "waiting"
    start_nodes(current_names)
    assert get_mount_path(0, "confirmed").is_dir()
