"""A server that has deleted a file is down at the restore, which finds the file intact. With CONTROL=1, it is not deleted."""

import os
import random
import signal
import time

import pytest
from harness.cluster import (
    get_json,
    get_mount_path,
    list_names,
    mount_all,
    run_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
    wait_for_health,
)
from harness.environment import IS_CONTROL, KIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service, restore_beside_down_server
from harness.processes import call_with_timeout

DATA = random.Random(1).randbytes(100 * KIB)


@pytest.mark.parametrize("waits_for_repair", [False, True])
def test_restore_misses_deletion_on_down_server(waits_for_repair):
    start_cluster("--servers", 4, "--mounts", 1, "--groups", 16)
    write_file(path := get_mount_path(0, "file"), DATA)
    primary = get_json("locate", path)["stripes"][0]["servers"][0]
    others = [name for name in list_names("storage") if name != primary]
    time.sleep(2)
    run_epochfs("backup", "namespace", STATE_DIRECTORY / "backup")
    stop_nodes(others, signal.SIGTERM)
    if not IS_CONTROL:
        os.unlink(path)
    time.sleep(3)
    unmount_all()
    stop_nodes([primary], signal.SIGTERM)
    reset_service("metadata")
    start_nodes(others)
    time.sleep(3)
    if waits_for_repair:
        run_epochfs("migration", "set", "--repair-delay", "1s")
        run_epochfs("migration", "wait")
        run_epochfs("restore", "namespace", STATE_DIRECTORY / "backup")
        start_nodes([primary])
    else:
        restore_beside_down_server(STATE_DIRECTORY / "backup", primary)
    wait_for_health()
    run_epochfs("migration", "wait")
    mount_all()
    result = call_with_timeout(lambda: read_file(path), 20)
    log_message(
        [(server["name"], server["stored_bytes"]) for server in get_json("status")["servers"]], repr(result)[:60]
    )
    assert result == DATA or isinstance(result, OSError), f"the unlisted file reads as {repr(result)[:60]}"
    assert result == DATA or not waits_for_repair, f"the repaired file gives {repr(result)[:60]}"
