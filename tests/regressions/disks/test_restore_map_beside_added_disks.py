"""A server keeps its store, which is on an added disk, through `restore map`.

With CONTROL=1 the map service is not restored.
"""

import os
import re
import signal

from harness.cluster import (
    list_names,
    read_log,
    run_epochfs,
    serve_node,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY
from harness.operations import reset_service
from harness.processes import run_program, wait_until
from harness.storage_faults import get_data_directory, write_files


def list_server_ids(name):
    return re.findall(r"storage server started server_id=(\d+)", read_log(name))


def test_store_on_an_added_disk_survives_a_map_restore():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 8, "--capacity", "256MiB")
    write_files(8)
    run_epochfs("backup", "map", backup_path := STATE_DIRECTORY / "backup")
    names = list_names("storage")[:2]
    for name in names:
        os.mkdir(directory := STATE_DIRECTORY / f"new-disk-of-{name}")
        run_epochfs("disk", "add", name, directory)
        run_epochfs("disk", "drain", name, get_data_directory(name), "--wait")
        wait_until(lambda name=name: not os.path.exists(f"{get_data_directory(name)}/label"), 60, "the erasure")
        run_program("find", get_data_directory(name), "-type", "f", "-delete")
    stop_nodes(names, signal.SIGTERM)
    if not IS_CONTROL:
        reset_service("map")
    processes = {name: serve_node("storage", name) for name in names}
    if not IS_CONTROL:
        show_epochfs("restore", "map", backup_path).check_returncode()
    for name, process in processes.items():
        wait_until(lambda n=name, p=process: len(list_server_ids(n)) > 1 or p.poll() is not None, 60, name)
    show_epochfs("status")
    assert all(len(set(list_server_ids(name))) == 1 for name in names), "the stores were replaced with empty ones"

    for name in [] if IS_CONTROL else names:
        assert "append those disks to node.directories" in read_log(name).splitlines()[-1]
        run_program("find", get_data_directory(name), "-type", "f", "-delete")
        path, entry = CLUSTER_DIRECTORY / f"{name}.toml", f'"data/{name}"'
        path.write_text(path.read_text().replace(entry, f'{entry}, "{STATE_DIRECTORY}/new-disk-of-{name}"'))
        start_nodes([name])
        wait_until(lambda name=name: len(list_server_ids(name)) > 1, 60, name)
        assert len(set(list_server_ids(name))) == 1
