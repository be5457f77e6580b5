"""Mounts whose reads fill the servers' links fetch each byte once. Decoding around a busy holder would fill them further.

CONTROL=1 leaves the links without a limit.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_path, list_nodes, start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.links import apply_rules
from harness.metrics import sum_metric
from harness.processes import Call, poll_until, run_program
from harness.storage_faults import create_data, write_files

READER_COUNT, FILE_COUNT, FILE_BYTES = 6, 18, 4 * MIB
# The twelve servers need 12 s for all files.
LINK_RATE = "500 kbytes/second burst 50 kbytes"
MAX_READ_RATIO = 1.25


def limit_links():
    """Drops the packets from each storage server that exceed LINK_RATE, like a switch with a short queue."""
    ports = [node["address"].split(":")[1] for node in list_nodes() if node["role"] == "storage"]
    rules = "".join(f"tcp sport {port} limit rate over {LINK_RATE} drop; " for port in ports)
    apply_rules(f"table ip congestion {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n")


def read_files(names):
    """Returns whether all files have their data. Mount 0 has written them."""

    def has_data(index, name):
        return get_mount_path(1 + index % READER_COUNT, name).read_bytes() == create_data(name, FILE_BYTES)

    with ThreadPoolExecutor(len(names)) as executor:
        return all(executor.map(has_data, range(len(names)), names))


def compute_read_ratio():
    return sum_metric("storage", "epochfs_storage_client_read_bytes") / (FILE_COUNT * FILE_BYTES)


def test_congested_reads_fetch_each_byte_once():
    run_program("ip", "link", "set", "lo", "mtu", 1500, "gso_max_segs", 1)
    start_cluster("--servers", 12, "--mounts", 1 + READER_COUNT, "--groups", 16, "--capacity", "4GiB")
    names = write_files(FILE_COUNT, FILE_BYTES)
    if not IS_CONTROL:
        limit_links()

    call = Call(read_files, names)
    poll_until(lambda: not call.is_alive(), 120, interval=0.5)
    apply_rules("flush ruleset\n")
    ratio = compute_read_ratio()
    log_message(f"reads: {call.describe_outcome()}; the servers have read {ratio:.2f} times the requested bytes")
    assert call.result and ratio <= MAX_READ_RATIO
