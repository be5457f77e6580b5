"""A mapping on a cut-off mount returns old data after a save. With CONTROL=1, no packet is dropped."""

import os
import signal
import subprocess
import time

from harness.cluster import get_mount_point, get_pid, list_names, start_cluster, stop_nodes
from harness.environment import IS_CONTROL, KIB, SetupError, log_message
from harness.files import read_file, write_file
from harness.links import apply_rules
from harness.processes import Worker, call_with_timeout, wait_until


def test_cut_off_mount_maps_old_pages():
    start_cluster("--servers", 3, "--mounts", 2, "--groups", 4)
    paths = [f"{get_mount_point(index)}/file" for index in range(2)]
    old_data, new_data = b"a" * 64 * KIB, b"b" * 64 * KIB
    write_file(paths[0], old_data)
    mount_name, worker = list_names("mount")[1], Worker()
    command = read_file(f"/proc/{get_pid(mount_name)}/cmdline").decode().split("\0")[:-1]
    stop_nodes([mount_name], signal.SIGTERM)
    # The group ID lets nftables match the connections of this mount.
    subprocess.Popen(
        ["setpriv", "--regid=40000", "--keep-groups", *command], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    wait_until(lambda: os.path.exists(paths[1]), 20, "the mount")
    expression = f"(mapping := __import__('mmap').mmap(os.open({paths[1]!r}, os.O_RDONLY), 0, prot=1))[:4]"
    if worker.evaluate_expression(expression) != old_data[:4]:
        raise SetupError("the first read of the mapping failed")
    time.sleep(1)
    worker.evaluate_expression("mapping[:4]")
    if not IS_CONTROL:
        rules = "table inet faults { chain output { type filter hook output priority 0; meta skgid 40000 ct mark set 1; ct mark 1 drop; }; }\n"
        apply_rules(rules)
    error = call_with_timeout(lambda: write_file(paths[0], new_data), 120)
    log_message("error of the save:", error)
    worker.send_expression("mapping[:4]")
    result = call_with_timeout(worker.process.stdout.readline, 5)
    log_message("mapping:", repr(result))
    assert not (error is None and result == "b'aaaa'\n"), (
        "a read of the mapping that started after the save returns the old data"
    )
