# A short pause ends a metadata follower with little free space (open)

**Found by** an independent model tester.

**Symptom.** A follower with 105 MiB free, less than its state, misses 18 MB of changes. It exits with `ENOSPC` at every start.

**Cause.** The limit on the log's bytes purges what the follower lacks, and the snapshot is installed beside the old state. Without
that limit it caught up, but large changes made a small service answer `ENOSPC` permanently, so the limit stays.

**Fix.** None was tried yet. The follower could delete its state before an installation that does not fit.

**Test.** `tests/regressions/disks/test_short_outage_ends_member.py`, an expected failure.
