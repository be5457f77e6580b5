"""A map service on old disks reaches the revision of the servers' saved maps, and then does not take them over.

storage-0 crashes before the copy of the members' directories, and storage-1 after it, so neither has a newer map than
that copy. They start before the other servers. With CONTROL=1, they start after them.
"""

import signal
import subprocess
import time

from harness.cluster import (
    empty_directories,
    find_leader,
    get_mount_path,
    get_pid,
    list_names,
    mount_all,
    run_epochfs,
    serve_node,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, STATE_DIRECTORY
from harness.files import read_file, write_file
from harness.processes import call_with_timeout


def copy_directories(names, source, target):
    target.mkdir(exist_ok=True)
    subprocess.run(["cp", "--archive", *[source / name for name in names], target], check=True)


def test_outdated_map_overtakes_saved_maps():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 8)
    member_names, server_names = list_names("map"), list_names("storage")
    run_epochfs("migration", "set", "--repair-delay", "1s")
    stop_nodes(["storage-0"])
    time.sleep(3)
    wait_for_health()
    run_epochfs("migration", "wait")
    stop_nodes(member_names, signal.SIGTERM)
    copy_directories(member_names, CLUSTER_DIRECTORY / "data", STATE_DIRECTORY / "copy")
    start_nodes(member_names)
    find_leader("map")
    time.sleep(2)

    stop_nodes(["storage-1"])
    time.sleep(4)
    paths, expected_data = [get_mount_path(0, f"file-{index}") for index in range(8)], b"n" * 256 * KIB
    for path in paths:
        write_file(path, expected_data)
    unmount_all()
    stop_nodes(member_names + server_names)
    empty_directories(member_names)
    copy_directories(member_names, STATE_DIRECTORY / "copy", CLUSTER_DIRECTORY / "data")
    start_nodes(member_names)
    for names in [server_names[2:] if IS_CONTROL else server_names[:2], server_names, server_names]:
        for name in names:
            if not get_pid(name):
                serve_node("storage", name)
        time.sleep(7)
    show_epochfs("status")
    mount_all()
    results = {path.name: call_with_timeout(lambda path=path: read_file(path), 15) for path in paths}
    wrong_results = {name: repr(result)[:20] for name, result in results.items() if result != expected_data}
    assert not wrong_results, f"saved files have other contents: {wrong_results}"
