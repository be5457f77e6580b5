"""After `member add --replace`, the restore procedures of docs/operators/recovery.md never get a leader.

The cluster is deployed with `epochfs init`. One member is replaced as docs/operators/operations.md says, and every file
gets the line that `member add` prints. Then all members are stopped, emptied and started, and the backup is
restored. With CONTROL=1, no member is replaced.

SERVICE is `map` (default) or `metadata`. NEW_HOST is the new member's host. With UPDATE_FILES=0, the files keep
their addresses.
"""

import os
import re
import shutil
import signal
import time

from harness.cluster import get_pid, read_log, run_epochfs, serve_node, show_epochfs, stop_nodes, wait_for_health
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, SetupError
from harness.files import read_file
from harness.operations import wait_for_command
from harness.processes import wait_until

SERVICE = os.environ.get("SERVICE", "map")
NEW_HOST = os.environ.get("NEW_HOST", "127.0.1.10")
BACKUP_KIND, PORT = ("map", 7100) if SERVICE == "map" else ("namespace", 7200)


def test_restore_after_member_replacement():
    directory, data_directory = CLUSTER_DIRECTORY, f"{STATE_DIRECTORY}/data"
    run_epochfs(
        "init",
        directory,
        "--map",
        ",".join(f"127.0.1.{index}" for index in range(2, 7)),
        "--storage",
        ",".join(f"127.0.2.{index}" for index in range(1, 7)),
        "--data-directory",
        data_directory,
        "--groups",
        64,
    )

    def replace_line(name, pattern, line):
        text = read_file(f"{directory}/{name}").decode()
        with open(f"{directory}/{name}", "w") as file:
            file.write(re.sub(f"(?m)^{pattern}.*$", line, text))

    def start_node(name):
        os.makedirs(f"{data_directory}/{name}", exist_ok=True)
        replace_line(f"{name}.toml", "metrics_address", "")  # All nodes share one loopback interface.
        serve_node(name.split("-")[0], name)

    server_names, member_names = (
        [f"storage-{index}" for index in range(6)],
        [f"{SERVICE}-{index}" for index in range(5)],
    )
    for name in [f"{role}-{index}" for role in ("map", "metadata") for index in range(5)] + server_names:
        start_node(name)
    run_epochfs("cluster", "create", directory)
    wait_for_command("server", "add", *server_names)
    wait_for_health()
    if not IS_CONTROL:
        run_epochfs("init", directory, f"--{SERVICE}", NEW_HOST, "--data-directory", data_directory)
        start_node(f"{SERVICE}-5")
        wait_until(lambda: "starting" in read_log(f"{SERVICE}-5"), 30, "the new member")
        time.sleep(2)
        result = run_epochfs("member", "add", SERVICE, f"{NEW_HOST}:{PORT}", "--replace", f"{SERVICE}-0")
        stop_nodes([f"{SERVICE}-0"], signal.SIGTERM)
        member_names = member_names[1:] + [f"{SERVICE}-5"]
        line = re.search(f"{SERVICE}_addresses = .*", result.stderr)[0]
        for name in os.listdir(directory):
            if name.endswith(".toml") and os.environ.get("UPDATE_FILES") != "0":
                replace_line(name, f"{SERVICE}_addresses = ", line)
        wait_for_health()
    run_epochfs("backup", BACKUP_KIND, f"{directory}/backup")
    for name in member_names:
        stop_nodes([name], signal.SIGTERM)
    for name in member_names:
        shutil.rmtree(f"{data_directory}/{name}")
        start_node(name)
    result = show_epochfs("restore", BACKUP_KIND, f"{directory}/backup")
    if result.returncode != 0:
        exited_names = [name for name in member_names if not get_pid(name)]
        if exited_names:
            raise SetupError(f"{exited_names} exited: {read_log(exited_names[0])[-500:]}")
        assert "join_existing" in result.stderr, (
            f"all five members run, and `restore {BACKUP_KIND}` finds no leader within 30 s"
        )
