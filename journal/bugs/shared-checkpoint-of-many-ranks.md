# A shared checkpoint with 128 ranks per mount took 5.8 times the network's time

**Found by:** a model tester, on 1,200 mounts.

**Symptom:** Half of the ranks' time was in `open`, the leader got 4.8 requests per rank, and 55% of the bytes were coded.

**Cause:** The kernel's locks run a mount's opens of one file, and its calls of `fsync`, one after another. Each open asked all writers for the size twice.
Each `fsync` sent a commit and an announcement, and made the next short write take three copies.

**Fix:** The ranks [share one size query](../design/shared-opens.md), which asks only the mounts with the highest claims. A save within the announced size
[delays its commit](../design/shared-saves.md). Those entries have the measurements, the rejected options and the costs.

**Test:** The cases on opens, saves and first writes in `tests/regressions/client/test_shared_slabs.py`, and the scenarios `sizes_for_opens_of_a_claimed_file` and `saves_within_the_announced_size`.
