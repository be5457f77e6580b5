"""`restore map` during a migration forgets which servers have the recent writes, and overstates their copies.

One server is being replaced. The new server takes writes, and then dies. After `restore map`, the health is `ok`,
although those writes have two copies. When their other two servers die, `server remove --lost` gives up the last
copies without `--accept-data-loss`. The migration is paused, as a stand-in for one that takes hours. With
CONTROL=1, the map service restarts with its directories.
"""

import random
import re
import signal
import time

from harness.cluster import (
    get_health,
    get_json,
    get_mount_point,
    list_names,
    mount_all,
    run_epochfs,
    show_epochfs,
    start_cluster,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, MIB, STATE_DIRECTORY, log_message
from harness.files import read_file, write_file
from harness.operations import reset_service, wait_for_command
from harness.processes import call_with_timeout


def list_servers(path):
    return set(re.findall(r"storage-\d+", run_epochfs("locate", path).stdout.splitlines()[3]))


def test_map_restore_overstates_copies():
    start_cluster("--servers", 6, "--mounts", 1, "--groups", 16, "--stripe-size", "64KiB")
    mount, backup_path = get_mount_point(0), f"{STATE_DIRECTORY}/backup"
    run_epochfs("coding", "off")
    write_file(f"{mount}/old", random.randbytes(64 * MIB))
    run_epochfs("migration", "pause")
    [new_name] = get_json("local", "add-server", CLUSTER_DIRECTORY, "--standby")
    wait_for_command("server", "add", new_name, "--drain", "storage-0", timeout=30)
    time.sleep(3)
    contents = {f"recent-{index}": random.randbytes(4 * KIB) for index in range(48)}
    for name, data in contents.items():
        write_file(f"{mount}/{name}", data)
    recent_name = next(name for name in contents if new_name in list_servers(f"/{name}"))
    holder_names = sorted(list_servers(f"/{recent_name}") - {"storage-0"})
    log_message(f"{recent_name} is on {holder_names}")
    unmount_all()
    stop_nodes([new_name])
    time.sleep(4)
    log_message(f"health after the crash of {new_name}: {get_health()}")
    run_epochfs("backup", "map", backup_path)
    if IS_CONTROL:
        stop_nodes(list_names("map"), signal.SIGTERM)
        start_nodes(list_names("map"))
    else:
        reset_service("map")
        show_epochfs("restore", "map", backup_path).check_returncode()
    time.sleep(5)
    health = get_health()
    log_message(run_epochfs("status").stdout.splitlines()[0])

    stop_nodes([name for name in holder_names if name != new_name])
    time.sleep(4)
    log_message("after two more crashes:", run_epochfs("status").stdout.splitlines()[0])
    show_epochfs("locate", "--damaged")
    removal = show_epochfs("server", "remove", *holder_names, "--lost", "--dry-run")
    mount_all()
    result = call_with_timeout(lambda: read_file(f"{mount}/{recent_name}"), 70)
    is_readable = result == contents[recent_name]
    log_message(f"read of {recent_name}:", "correct" if is_readable else repr(result)[:100])
    assert not (not is_readable and (health == "ok" or removal.returncode == 0)), (
        f"the health was `{health}`, and a saved file is unreadable after two more crashes; "
        f"the dry run of `server remove --lost` exits with {removal.returncode}"
    )
