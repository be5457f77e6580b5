"""Reads that wait for healthy servers are not sent to further servers, which are as busy.

The simulator's `checkpoints_in_long_queues` has waits beyond the timeout of a reply. CONTROL=1 reads with one thread.
"""

from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_path, run_epochfs, start_cluster
from harness.environment import CLUSTER_DIRECTORY, IS_CONTROL, KIB, log_message
from harness.metrics import sum_metric
from harness.processes import Call, poll_until
from harness.storage_faults import create_data, write_files

FILE_COUNT, FILE_BYTES = 96, 512 * KIB
# The three servers need 21 s for all files.
DISK_BANDWIDTH = "800 KB"
MAX_READ_RATIO = 1.1


def read_files(names):
    """Returns whether all files have their data."""
    with ThreadPoolExecutor(1 if IS_CONTROL else len(names)) as executor:
        return all(
            executor.map(lambda name: get_mount_path(0, name).read_bytes() == create_data(name, FILE_BYTES), names)
        )


def compute_read_ratio():
    return sum_metric("storage", "epochfs_storage_client_read_bytes") / (FILE_COUNT * FILE_BYTES)


def test_queued_reads_are_executed_once():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 16)
    names = write_files(FILE_COUNT, FILE_BYTES)
    run_epochfs("local", "down", CLUSTER_DIRECTORY)
    for path in CLUSTER_DIRECTORY.glob("storage-*.toml"):
        path.write_text(path.read_text().replace("[storage]\n", f'[storage]\ndisk_bandwidth = "{DISK_BANDWIDTH}"\n'))
    start_cluster()

    call = Call(read_files, names)
    poll_until(lambda: not call.is_alive() or compute_read_ratio() > MAX_READ_RATIO, 200, interval=2)
    ratio = compute_read_ratio()
    log_message(f"reads: {call.describe_outcome()}; the servers have read {ratio:.2f} times the requested bytes")
    assert call.result and ratio <= MAX_READ_RATIO
