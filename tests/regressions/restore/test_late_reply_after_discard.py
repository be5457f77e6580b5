"""A writer receives the reply of a lost server after `discard-lost-data`, and an append then replaces its write.

With CONTROL=1, it receives the reply before the command.
"""

import multiprocessing
import os
import time

from harness.cluster import get_mount_path, get_node, list_names, run_epochfs, show_epochfs, start_cluster, stop_nodes
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL
from harness.files import write_file
from harness.links import block_ports, restore_links
from harness.operations import wait_for_command
from harness.processes import Call, Worker
from harness.proxy import mount_behind_proxy


def test_late_reply_after_discard():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    server_names, holds_replies = list_names("storage"), multiprocessing.Event()
    mount_point = mount_behind_proxy(server_names, lambda _: None if holds_replies.is_set() else 0)
    write_file(path := get_mount_path(0, "file"), b"")
    writer, appender = Worker(), Worker()
    append_descriptor = appender.evaluate_expression(f"os.open('{path}', os.O_RDWR | os.O_APPEND)")
    descriptor = writer.evaluate_expression(f"os.open('{mount_point}/file', os.O_RDWR | os.O_APPEND)")
    assert writer.evaluate_expression(f"os.write({descriptor}, b'first')") == 5
    assert writer.evaluate_expression(f"os.fsync({descriptor})") is None
    # A new route would make the writer repeat its request.
    map_ports = ", ".join(get_node(name)["address"].split(":")[1] for name in list_names("map"))
    block_ports([f"{{ {map_ports} }}"])
    holds_replies.set()
    write = Call(writer.evaluate_expression, f"os.write({descriptor}, b'write')", 120)
    time.sleep(0.7)  # A query of the size would preserve the end offset of the write.
    stop_nodes(server_names)
    wait_for_command("server", "remove", *server_names, "--lost", "--accept-data-loss")
    if IS_CONTROL:
        holds_replies.clear()
        write.join(3)
    show_epochfs("discard-lost-data").check_returncode()
    for _ in server_names:
        run_epochfs("local", "add-server", CLUSTER_DIRECTORY)
    assert appender.evaluate_expression(f"os.write({append_descriptor}, b'other')", 60) == 5
    holds_replies.clear()
    write.join(3)
    restore_links()
    write.join()
    assert (write.result, writer.evaluate_expression(f"os.fsync({descriptor})", 60)) == (5, None)
    assert os.path.getsize(path) == 15, "the append has replaced the saved write"
