"""The operator's procedures."""

import os
import re
import signal
import subprocess
import time

from harness.cluster import (
    empty_directories,
    find_leader,
    find_leader_of_complete_service,
    get_json,
    get_status,
    list_names,
    mount_all,
    run_epochfs,
    serve_node,
    show_epochfs,
    spawn_node,
    start_nodes,
    stop_nodes,
    unmount_all,
)
from harness.environment import BINARY, CLUSTER_DIRECTORY, IS_CONTROL, STATE_DIRECTORY, log_message
from harness.processes import run_program, wait_until


def list_followers(service):
    leader = find_leader(service)
    return [name for name in list_names(service) if name != leader]


def restart_member(service, name):
    stop_nodes([name], signal.SIGTERM)
    start_nodes([name])
    find_leader_of_complete_service(service)


def reset_service(role):
    """Stops all members of the service `role`, empties their directories, and starts them."""
    names = list_names(role)
    stop_nodes(names)
    empty_directories(names)
    start_nodes(names)


def restore_namespace(backup_path):
    unmount_all()
    reset_service("metadata")
    show_epochfs("restore", "namespace", backup_path).check_returncode()
    mount_all()


def restore_beside_down_server(backup_path, server_name):
    """Restores the namespace, and starts the server. If the restore is refused because of it, it is repeated."""
    result = show_epochfs("restore", "namespace", backup_path)
    start_nodes([server_name])
    if result.returncode != 0:
        assert server_name in result.stderr, f"the refusal does not name {server_name}"
        run_epochfs("migration", "wait")
        show_epochfs("restore", "namespace", backup_path).check_returncode()


def replace_member(service, name, index):
    """Follows "Replace a member of a service" in docs/operators/operations.md, and updates [cluster] in every file."""
    new_name, address = f"new-{service}-{index}", f"127.0.0.1:{(7100 if service == 'map' else 7200) + index}"
    run_epochfs(
        "init",
        CLUSTER_DIRECTORY,
        f"--{service}",
        f"{new_name}={address}",
        "--data-directory",
        CLUSTER_DIRECTORY / "data",
    )
    serve_node(service, new_name)
    time.sleep(1.5)
    result = run_epochfs("member", "add", service, address, "--replace", name)
    line = re.search(rf"{service}_addresses = .*", result.stdout + result.stderr).group(0)
    log_message(f"replaced {name} with {new_name}")
    time.sleep(2)
    stop_nodes([name], signal.SIGTERM)
    os.unlink(CLUSTER_DIRECTORY / f"{name}.toml")
    for path in CLUSTER_DIRECTORY.glob("*.toml"):
        path.write_text(re.sub(rf"(?m)^{service}_addresses = .*", line, path.read_text()))
    time.sleep(2)


def are_members_reachable():
    if run_epochfs("member", "list", check=False).returncode != 0:
        return False
    return all(member["is_reachable"] for member in get_json("member", "list"))


def upgrade_nodes():
    """Restarts the storage servers and the members in turn with BINARY. The mounts keep running."""
    for name in list_names("storage") + list_names("map") + list_names("metadata"):
        if name.startswith("storage"):
            wait_for_command("server", "ok-to-stop", name)
        wait_until(are_members_reachable, 60, "all members")
        stop_nodes([name], signal.SIGTERM)
        start_nodes([name])
    wait_until(are_members_reachable, 60, "all members")


def wait_for_command(*arguments, timeout=60):
    """Repeats `epochfs ARGUMENTS` until it succeeds."""
    wait_until(lambda: run_epochfs(*arguments, check=False).returncode == 0, timeout, f"the success of {arguments}")


def start_other_cluster(storage_address):
    """Starts a second cluster, whose first storage server has `storage_address`."""
    directory = STATE_DIRECTORY / "other"
    services = ["--map", "other-map=127.0.0.1:7100", "--metadata", "other-metadata=127.0.0.1:7200"]
    run_epochfs(
        "init",
        directory,
        *services,
        "--storage",
        f"other-storage={storage_address},other-storage-1=127.0.0.1:7301,other-storage-2=127.0.0.1:7302",
        "--data-directory",
        directory / "data",
        "--groups",
        16,
    )
    processes = [
        subprocess.Popen(
            [BINARY, "serve", name.split("-")[0], "--config", directory / f"other-{name}.toml"],
            stderr=subprocess.DEVNULL,
        )
        for name in ("map", "metadata", "storage", "storage-1", "storage-2")
    ]
    run_epochfs("cluster", "create", directory)
    options = ["--config", directory / "admin.toml"]
    wait_until(lambda: len(get_status(*options).get("servers", [])) == 3, 60, "the servers of the other cluster")
    assert all(process.poll() is None for process in processes), "a node of the other cluster has exited"


def mount_in_container(name):
    """Starts a mount with its own PID namespace and /proc, and returns its mount point."""
    run_program("mount", "--make-shared", "/run")
    os.mkdir(mount_point := CLUSTER_DIRECTORY / name)
    prefix = ["unshare", "--pid", "--fork", "--mount-proc", "--propagation", "unchanged"]
    spawn_node(name, "--config", CLUSTER_DIRECTORY / "client.toml", "mount", "--foreground", mount_point, prefix=prefix)
    wait_until(lambda: os.path.ismount(mount_point), 30, name)
    return mount_point


def mount_with_options(name, *options, prefix=()):
    """Starts a mount through the command `prefix`, and returns its mount point."""
    os.mkdir(mount_point := f"{CLUSTER_DIRECTORY}/{name}")
    configuration = CLUSTER_DIRECTORY / "client.toml"
    spawn_node(name, "--config", configuration, "mount", "--foreground", mount_point, *options, prefix=prefix)
    wait_until(lambda: os.path.ismount(mount_point), 60, "the mount")
    return mount_point


def mount_outside_pid_namespace(name="extra-mount", wrapper=(), options=()):
    """Starts a mount that cannot inspect this process, like one in a container. Returns its mount point."""
    return mount_with_options(name, *options, prefix=[] if IS_CONTROL else ["unshare", "--pid", "--fork", *wrapper])
