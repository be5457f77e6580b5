"""Puts that wait for the disks of healthy servers stay coded.

The simulator's `checkpoints_in_long_queues` has waits beyond the timeout of a reply. CONTROL=1 writes a quarter of the bytes.
"""

from harness.checkpoints import count_replicated_bytes, start_checkpoint
from harness.cluster import start_cluster
from harness.environment import IS_CONTROL, MIB, log_message
from harness.processes import poll_until

RANK_COUNT = 8
RANK_BYTES = (4 if IS_CONTROL else 16) * MIB
# The twelve servers need 18 s for the fragments.
DISK_BANDWIDTH = "800KB"
MAX_REPLICATED_BYTES = MIB


def test_queued_puts_stay_coded():
    options = ["--servers", 12, "--mounts", 0, "--groups", 16, "--capacity", "4GiB", "--stripe-size", "1MiB"]
    start_cluster(*options, "--disk-bandwidth", DISK_BANDWIDTH)

    checkpoint = start_checkpoint("write", 2, RANK_COUNT, RANK_BYTES)
    poll_until(
        lambda: checkpoint.poll() is not None or count_replicated_bytes() > MAX_REPLICATED_BYTES, 240, interval=3
    )
    replicated_bytes = count_replicated_bytes()
    log_message(f"exit status {checkpoint.poll()}; copies occupy {replicated_bytes / MIB:.1f} MiB")
    assert checkpoint.poll() == 0 and replicated_bytes <= MAX_REPLICATED_BYTES
