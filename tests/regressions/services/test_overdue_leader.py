"""The metadata leader is paused or cut off for longer than its confirmation lasts, while the map service is down.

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
from harness.links import apply_rules, block_links, start_filtered_cluster
from harness.processes import Worker


def pause_during_outage(names):
    stop_nodes(list_names("map"))
    signal_nodes(signal.SIGSTOP, [] if IS_CONTROL else names)
    time.sleep(21)
    signal_nodes(signal.SIGCONT, names)


def count_terms():
    return sum(read_log(name).count("serving as the metadata leader") for name in list_names("metadata"))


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
    """Two followers catch up after the last commit. Then the map service fails, and the leader reaches no server."""
    start_filtered_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    leader, worker = find_leader_of_complete_service("metadata"), Worker()
    followers = [name for name in list_names("metadata") if name != leader]
    block_links([(leader, name) for name in followers[:2]])
    assert worker.evaluate_expression(f"os.mkdir('{get_mount_path(0, 'first')}')", 90) is None
    time.sleep(3)
    # `restore_links` would also remove the rule that marks new connections for the next `block_links`.
    apply_rules("flush chain ip faults input\n")
    leader, term_count = find_leader_of_complete_service("metadata"), count_terms()
    block_links([(leader, name) for name in list_names("storage")])
    pause_during_outage([])
    result = worker.evaluate_expression(f"os.mkdir('{get_mount_path(0, 'second')}')", 120)
    assert result is None, f"mkdir gives {result}, although the followers of {leader} can serve"
    assert count_terms() > term_count, f"{leader} serves without a confirmation"
