"""`restore map` takes the reports of unrepairable blocks from the backup, and the servers do not repeat theirs.

One block is corrupt on its three servers. A restore from an earlier backup hides that. After the file's deletion,
a restore from a backup of that time reports it again, without an end. With CONTROL=1, the map service restarts
with its directories.
"""

import os
import random
import re
import signal
import time

import pytest
from harness.cluster import (
    get_health,
    get_mount_point,
    list_names,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    wait_for_health,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, STATE_DIRECTORY, SetupError, log_message
from harness.files import write_file
from harness.operations import reset_service
from harness.processes import poll_until, wait_until

MARKER = b"CORRUPT-THIS-BLOCK-" * 4


def corrupt_all_copies():
    copy_count = 0
    for name in list_names("storage"):
        for directory, _, file_names in os.walk(f"{CLUSTER_DIRECTORY}/data/{name}"):
            for file_name in file_names:
                with open(f"{directory}/{file_name}", "r+b") as file:
                    for match in re.finditer(re.escape(MARKER), file.read()):
                        os.pwrite(file.fileno(), b"#" * 8, match.start())
                        copy_count += 1
    if copy_count < 3:
        raise SetupError(f"found {copy_count} copies of the block; expected 3")


@pytest.mark.slow
def test_map_restore_corruption_reports():
    start_cluster("--servers", 5, "--mounts", 1, "--groups", 16)
    mount, backup_directory = get_mount_point(0), STATE_DIRECTORY

    def restart_map_service(backup_name):
        if IS_CONTROL:
            stop_nodes(list_names("map"), signal.SIGTERM)
            start_nodes(list_names("map"))
        else:
            reset_service("map")
            show_epochfs("restore", "map", f"{backup_directory}/{backup_name}").check_returncode()
        time.sleep(10)

    write_file(f"{mount}/damaged", random.randbytes(20 * KIB) + MARKER + random.randbytes(200 * KIB))
    run_epochfs("backup", "map", f"{backup_directory}/before")
    time.sleep(5)
    corrupt_all_copies()
    run_epochfs("verify", check=False)
    wait_until(lambda: get_health() == "unavailable", 60, "the report of the corrupt block")
    time.sleep(5)
    run_epochfs("backup", "map", f"{backup_directory}/during")

    violations = []
    restart_map_service("before")
    run_epochfs("verify", check=False)
    time.sleep(10)
    health, listing = get_health(), show_epochfs("locate", "--damaged").stdout
    log_message("with the unreadable file:", run_epochfs("status").stdout.splitlines()[0])
    if health != "unavailable" or "/damaged" not in listing:
        violations.append(
            f"with an unreadable file, the health is `{health}` and `locate --damaged` lists {listing.count('/damaged')} files"
        )

    os.unlink(f"{mount}/damaged")
    wait_for_health()
    restart_map_service("during")
    show_epochfs("verify")
    if not poll_until(lambda: get_health() == "ok", 60):
        log_message(run_epochfs("status").stdout.split("SERVER")[0])
        show_epochfs("server", "ok-to-stop", "storage-0")
        violations.append(f"without any file, the health stays `{get_health()}`")
    assert not (violations), "; ".join(violations)
