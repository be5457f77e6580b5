"""Three map members return after `restore map` has replaced them, and the cluster then has two map services.

With CONTROL=1, the three members stay down.
"""

import json
import random
import re
import signal
import time

from harness.cluster import (
    empty_directories,
    find_leader_of_complete_service,
    get_mount_path,
    get_node,
    get_status,
    list_names,
    read_log,
    run_epochfs,
    serve_node,
    show_epochfs,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import check_file, write_file
from harness.processes import Worker, wait_until

RESTORE_MARGIN = 1_000_000


def write_admin_config(path, addresses):
    text = (CLUSTER_DIRECTORY / "admin.toml").read_text()
    path.write_text(re.sub(r"(?m)^map_addresses = .*", f"map_addresses = {json.dumps(addresses)}", text))


def replace_map_service(disable_nodes):
    """Returns the names of the three members that `disable_nodes` has got, and an operator's file for them."""
    lost_names, kept_names = list_names("map")[:3], list_names("map")[3:]
    write_admin_config(old_config := STATE_DIRECTORY / "old.toml", [get_node(name)["address"] for name in lost_names])
    # The old service then has a higher Raft term than the restored one, as after any rolling restart.
    for _ in range(2):
        stop_nodes([leader := find_leader_of_complete_service("map")], signal.SIGTERM)
        serve_node("map", leader)
    find_leader_of_complete_service("map")
    disable_nodes(lost_names)
    stop_nodes(kept_names)
    empty_directories(kept_names)
    addresses = {f"new-map-{index}": f"127.0.0.1:{7100 + index}" for index in range(3)}
    hosts = ",".join(f"{name}={address}" for name, address in addresses.items())
    run_epochfs("init", CLUSTER_DIRECTORY, "--map", hosts, "--data-directory", CLUSTER_DIRECTORY / "data")
    addresses |= {name: get_node(name)["address"] for name in kept_names}
    write_admin_config(CLUSTER_DIRECTORY / "admin.toml", list(addresses.values()))
    for name in addresses:
        serve_node("map", name)

    def restore_map():
        # The command waits 4 s for the servers, which first time out on the paused members. It then asks for a retry.
        result = show_epochfs("restore", "map")
        return None if "no storage server has returned a group table" in result.stderr else result

    wait_until(restore_map, 60, "a storage server's map").check_returncode()
    wait_for_health()
    return lost_names, old_config


def test_lost_map_members_return():
    start_cluster("--servers", 8, "--mounts", 2, "--groups", 32)
    lost_names, old_config = replace_map_service(stop_nodes)
    write_file(get_mount_path(0, "file"), data := random.randbytes(100 * KIB))

    if not IS_CONTROL:
        for name in lost_names:
            serve_node("map", name)
        wait_until(
            lambda: any("the map was restored without" in read_log(name) for name in lost_names),
            90,
            "the exit of the old leader",
        )
    for name in list_names("storage"):
        stop_nodes([name], signal.SIGTERM)
        serve_node("storage", name)
        wait_until(lambda name=name: read_log(name).count("storage server started") == 2, 60, f"the start of {name}")
    wait_for_health()
    assert wait_until(lambda: get_status().get("epoch"), 60, "the epoch") < 2 * RESTORE_MARGIN, (
        "the two services have replaced each other's map"
    )
    old_epoch = get_status("--config", old_config, "--request-timeout", "5s").get("epoch") or 0
    assert old_epoch < 2 * RESTORE_MARGIN, "the old service has taken over the map"
    check_file(get_mount_path(1, "file"), data)


def test_resumed_map_members_take_evictions():
    start_cluster("--servers", 8, "--mounts", 2, "--groups", 32, "--session-timeout", "10s")
    lost_names, _ = replace_map_service(lambda names: signal_nodes(signal.SIGSTOP, names))
    signal_nodes(signal.SIGKILL if IS_CONTROL else signal.SIGCONT, lost_names)
    time.sleep(5)
    stop_nodes(list_names("metadata"), signal.SIGTERM)
    start_nodes(list_names("metadata"))
    worker = Worker()
    worker.evaluate_expression(f"os.write(os.open('{get_mount_path(0, 'file')}', os.O_RDWR | os.O_CREAT), b'stale')")
    epoch = get_status()["epoch"]
    signal_nodes(signal.SIGSTOP, ["mount-0"])
    write_file(get_mount_path(1, "file"), b"saved")
    assert get_status()["epoch"] > epoch, "the storage servers' map lacks the eviction, so they accept the stale write"
