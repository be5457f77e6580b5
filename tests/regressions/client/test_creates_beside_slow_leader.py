"""When the metadata leader answers slowly, the ranks of a mount send several requests each, one after another.

With thousands of mounts, those requests keep the leader slow. CONTROL=1 leaves the delay out.
"""

import threading
from concurrent.futures import ThreadPoolExecutor

from harness.cluster import get_mount_path, list_names, start_cluster
from harness.environment import IS_CONTROL, log_message
from harness.metrics import count_metadata_requests
from harness.proxy import mount_behind_proxy

RANK_COUNT = 128
DELAY_SECONDS = 0 if IS_CONTROL else 0.3
METHODS = ["get_attributes", "lookup_batch", "lookup_path", "lookup_promptly", "mutate"]


def count_requests():
    return {method: count_metadata_requests(method) for method in METHODS}


def test_creates_beside_slow_leader():
    start_cluster("--servers", 3, "--mounts", 1, "--groups", 4)
    get_mount_path(0, "job").mkdir()
    directory = mount_behind_proxy(list_names("metadata"), lambda _: 0, DELAY_SECONDS) / "job"
    barrier, initial_counts = threading.Barrier(RANK_COUNT), count_requests()

    def write_rank_file(rank):
        barrier.wait()
        (directory / str(rank)).write_text(str(rank))

    with ThreadPoolExecutor(RANK_COUNT) as pool:
        list(pool.map(write_rank_file, range(RANK_COUNT)))
    counts = {method: count - initial_counts[method] for method, count in count_requests().items()}
    log_message(f"requests for {RANK_COUNT} files: {counts}")
    for rank in range(RANK_COUNT):
        assert get_mount_path(0, f"job/{rank}").read_text() == str(rank)
    assert sum(counts.values()) < 2 * RANK_COUNT
