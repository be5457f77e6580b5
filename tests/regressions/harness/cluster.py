"""The cluster in CLUSTER_DIRECTORY, its nodes and the operator's commands.

A function that starts a program closes that program's copies of the caller's descriptors, which saves their files.
`get_pid`, `signal_nodes` and `stop_nodes` start none.
"""

import json
import os
import shutil
import signal
import subprocess

from harness.environment import BINARY, CLUSTER_DIRECTORY, log_message
from harness.processes import is_running, run_program, signal_processes, wait_until

# The nodes that `spawn_node` has started, by name. `epochfs local` does not know them.
spawned_processes = {}


def run_epochfs(*arguments, binary=BINARY, **options):
    """Takes the options of `run_program`."""
    return run_program(binary, *arguments, **options)


def show_epochfs(*arguments, **options):
    """Runs a command that may fail, and logs its result."""
    result = run_epochfs(*arguments, check=False, **options)
    log_message("epochfs", *arguments, f"-> {result.returncode}:", (result.stdout + result.stderr).strip()[:2500])
    return result


def get_json(*arguments):
    return json.loads(run_epochfs(*arguments, "--json").stdout)


def get_status(*options):
    """Returns the result of `status --json`, or an empty dictionary if it has none."""
    return json.loads(run_epochfs("status", "--json", *options, check=False).stdout or "{}")


def get_health():
    return get_status().get("health")


def wait_for_health(timeout=90):
    wait_until(lambda: get_health() == "ok", timeout, "the health `ok`")


def list_members(service):
    return [
        member for member in get_status("--request-timeout", "5s").get("members", []) if member["service"] == service
    ]


def query_leader(service):
    """Returns the name of the leader, or None."""
    return next((member["name"] for member in list_members(service) if member["role"] == "leader"), None)


def find_leader(service):
    return wait_until(lambda: query_leader(service), 60, f"a leader of the {service} service")


def find_leader_of_complete_service(service):
    """Returns the name of the leader, once all members are reachable."""

    def is_complete():
        members = list_members(service)
        return members and all(member["is_reachable"] for member in members)

    wait_until(is_complete, 60, f"all members of the {service} service")
    return find_leader(service)


def list_session_ids(client_name):
    return [session["session_id"] for session in get_json("client", "list") if session["name"] == client_name]


def start_cluster(*options, binary=BINARY):
    run_epochfs("local", "up", CLUSTER_DIRECTORY, *options, binary=binary)


def get_mount_point(index):
    return f"{CLUSTER_DIRECTORY}/mount-{index}"


def get_mount_path(mount_index, name):
    return CLUSTER_DIRECTORY / f"mount-{mount_index}" / name


def list_nodes():
    return get_json("local", "list", CLUSTER_DIRECTORY)


def get_node(name):
    return next(node for node in list_nodes() if node["name"] == name)


def list_names(*roles):
    return [node["name"] for node in list_nodes() if node["role"] in roles]


def get_pid(name):
    """Returns the PID of the node, or None if it does not run."""
    path = CLUSTER_DIRECTORY / "run" / f"{name}.json"
    if name in spawned_processes:
        pid = spawned_processes[name].pid
    elif path.exists():
        pid = json.loads(path.read_text())["pid"]
    else:
        return None
    return pid if is_running(pid) else None


def signal_nodes(signal_number, names):
    """With SIGSTOP, it waits until the nodes have stopped."""
    signal_processes(signal_number, list(filter(None, map(get_pid, names))))


def stop_nodes(names, signal_number=signal.SIGKILL):
    signal_nodes(signal_number, names)
    wait_until(lambda: not any(map(get_pid, names)), 60, f"the exit of {names}")


def start_nodes(names, **options):
    for name in names:
        spawned_processes.pop(name, None)
    return run_epochfs("local", "start", CLUSTER_DIRECTORY, *names, **options)


def spawn_node(name, *arguments, prefix=()):
    """Starts `PREFIX epochfs ARGUMENTS` with the log of the node `name`, and does not wait for it."""
    (CLUSTER_DIRECTORY / "logs").mkdir(exist_ok=True)
    with open(CLUSTER_DIRECTORY / "logs" / f"{name}.log", "a") as log:
        command = [*prefix, BINARY, *arguments]
        spawned_processes[name] = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    return spawned_processes[name]


def serve_node(role, name, *options, prefix=()):
    return spawn_node(name, "serve", role, "--config", CLUSTER_DIRECTORY / f"{name}.toml", *options, prefix=prefix)


def unmount_all():
    stop_nodes(list_names("mount"), signal.SIGTERM)


def mount_all():
    start_nodes(list_names("mount"))


def empty_directories(names):
    for name in names:
        shutil.rmtree(CLUSTER_DIRECTORY / "data" / name)
        os.mkdir(CLUSTER_DIRECTORY / "data" / name)


def read_log(name):
    return (CLUSTER_DIRECTORY / "logs" / f"{name}.log").read_text(errors="replace")
