"""A metadata service returns after `restore namespace` has replaced it, while the map service is down.

With CONTROL=1, the service stays paused.
"""

import json
import re
import signal

import pytest
from harness.cluster import (
    get_mount_path,
    list_names,
    run_epochfs,
    serve_node,
    show_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY
from harness.files import write_file
from harness.links import block_links, start_filtered_cluster
from harness.processes import Worker, wait_until


def start_new_metadata_service(name="new-metadata", address="127.0.0.1:7200"):
    options = ["--metadata", f"{name}={address}", "--data-directory", CLUSTER_DIRECTORY / "data"]
    run_epochfs("init", CLUSTER_DIRECTORY, *options)
    for path in [CLUSTER_DIRECTORY / f"{file_name}.toml" for file_name in ("admin", "client", name)]:
        line = f"metadata_addresses = {json.dumps([address])}"
        path.write_text(re.sub(r"(?m)^metadata_addresses = .*", line, path.read_text()))
    serve_node("metadata", name)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_resumed_metadata_members(is_restarted):
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    write_file(get_mount_path(0, "file"), b"data")
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    old_names, worker = list_names("metadata"), Worker()
    signal_nodes(signal.SIGSTOP, old_names)
    worker.send_expression(f"os.mkdir('{get_mount_path(0, 'directory')}') or 'created'")
    start_new_metadata_service()
    show_epochfs("restore", "namespace", STATE_DIRECTORY / "backup").check_returncode()
    stop_nodes(list_names("map"))
    if not IS_CONTROL and is_restarted:
        stop_nodes(old_names)
        for name in old_names:
            serve_node("metadata", name)
    elif not IS_CONTROL:
        signal_nodes(signal.SIGCONT, old_names)
    # An error or a blocked call is accepted.
    assert worker.receive_result(20) != "created", "the replaced service has confirmed a change"


@pytest.mark.parametrize("peer_roles", [["map"], ["map", "storage"]], ids="-".join)
def test_disconnected_metadata_members(peer_roles):
    """The replaced members keep running. With CONTROL=1, their links work."""
    start_filtered_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    write_file(get_mount_path(0, "file"), b"data")
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    if not IS_CONTROL:
        block_links([(name, peer) for peer in list_names(*peer_roles) for name in list_names("metadata")])
    start_new_metadata_service()
    show_epochfs("restore", "namespace", STATE_DIRECTORY / "backup").check_returncode()
    result = Worker().evaluate_expression(f"os.mkdir('{get_mount_path(0, 'directory')}') or 'created'", 15)
    assert result != "created", "the replaced service has confirmed a change"


def test_disconnected_members_renew_leases():
    """Their mount reads its cache after another one has saved newer data. With CONTROL=1, the links work."""
    start_filtered_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    write_file(get_mount_path(0, "file"), b"old")
    stop_nodes(["mount-0"], signal.SIGTERM)
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    reader = Worker()
    descriptor = reader.evaluate_expression(f"os.open('{get_mount_path(1, 'file')}', os.O_RDONLY)")
    read_expression = f"os.pread({descriptor}, 3, 0)"
    assert (result := reader.evaluate_expression(read_expression)) == b"old", f"the first read gives {result}"
    pairs = [(name, peer) for peer in list_names("map", "storage") for name in [*list_names("metadata"), "mount-1"]]
    start_new_metadata_service()
    if not IS_CONTROL:
        block_links(pairs)
    show_epochfs("restore", "namespace", STATE_DIRECTORY / "backup").check_returncode()
    start_nodes(["mount-0"])
    write_file(get_mount_path(0, "file"), b"new")
    # An error or a blocked call is accepted.
    result = reader.evaluate_expression(read_expression, 5)
    assert result != b"old", "mount-1 has returned data that is older than a saved write"


def test_restore_beside_members_that_are_cut_off_with_most_servers():
    """The other servers replace the two that are cut off, so all holders of the current map answer."""
    start_filtered_cluster("--servers", 5, "--mounts", 1, "--groups", 1)
    write_file(get_mount_path(0, "file"), b"data")
    run_epochfs("migration", "set", "--repair-delay", "1s")
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    cut_server_names = json.loads(run_epochfs("locate", "/file", "--json").stdout)["stripes"][0]["servers"][:2]
    other_names = [name for name in list_names("map", "storage") if name not in cut_server_names]
    block_links([(name, peer) for name in cut_server_names + list_names("metadata", "mount") for peer in other_names])
    start_new_metadata_service()
    command = ["restore", "namespace", STATE_DIRECTORY / "backup"]

    def is_refused():
        result = show_epochfs(*command)
        assert result.returncode != 0, "the restore has finished beside members that still serve their mounts"
        return "--accept-lost-mount-changes" in result.stderr

    wait_until(is_refused, 120, "the refusal")
    show_epochfs(*command, "--accept-lost-mount-changes").check_returncode()
