"""A metadata member that was paused during an outage of the map service becomes the leader.

With CONTROL=1, no member is paused.
"""

import signal
import time

from harness.cluster import (
    find_leader_of_complete_service,
    get_mount_path,
    list_names,
    read_log,
    signal_nodes,
    start_cluster,
    start_nodes,
    stop_nodes,
)
from harness.environment import IS_CONTROL
from harness.links import block_links, restore_links, start_filtered_cluster
from harness.processes import Worker, wait_until


def pause_during_outage(names):
    stop_nodes(list_names("map"))
    signal_nodes(signal.SIGSTOP, [] if IS_CONTROL else names)
    time.sleep(21)
    signal_nodes(signal.SIGCONT, names)


def count_terms(names):
    return sum(read_log(name).count("serving as the metadata leader") for name in names)


def test_overdue_leader_evicts_no_mount():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4, "--session-timeout", "25s")
    writer = Worker()
    descriptor = writer.evaluate_expression(f"os.open('{get_mount_path(0, 'file')}', os.O_RDWR | os.O_CREAT)")
    expression = f"os.write({descriptor}, b'saved'), os.fsync({descriptor})"
    assert writer.evaluate_expression(expression) == (5, None)
    signal_nodes(signal.SIGSTOP, list_names("storage"))
    pause_during_outage(list_names("metadata"))
    time.sleep(32)
    signal_nodes(signal.SIGCONT, list_names("storage"))
    start_nodes(list_names("map"))
    assert (result := writer.evaluate_expression(expression, 90)) == (5, None), f"the save gives {result}"


def test_storage_servers_confirm_namespace():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    names, worker = list_names("metadata"), Worker()
    pause_during_outage(names)
    result = worker.evaluate_expression(f"os.mkdir('{get_mount_path(0, 'first')}')", 90)
    assert result is None, f"after the pause, mkdir gives {result}"


def test_overdue_leader_transfers_leadership():
    start_filtered_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    leader = find_leader_of_complete_service("metadata")
    followers = [name for name in list_names("metadata") if name != leader]
    term_count = count_terms(followers)
    block_links([(leader, name) for name in followers])
    wait_until(lambda: count_terms(followers) > term_count, 60, "another leader")
    pause_during_outage(followers)
    restore_links()
    result = Worker().evaluate_expression(f"os.mkdir('{get_mount_path(0, 'directory')}')", 120)
    assert result is None, f"mkdir gives {result}, although {leader} can serve"
