# Tombstones deadlocked the stores of a full pool

**Found by:** an independent model tester.

**Symptom:** Truncations and hole punches of sparse files filled the disks of a full pool to the last byte. No deletion could
be logged, and a restart did not help.

**Cause:** A record without a payload was never refused, although it enlarges the journal and the snapshot.

**Fix:** Once half of the reserve for compaction is used, a primary orders only truncations that cover data. The first
fix admitted such hole punches too, and a second tester repeated the deadlock with small ones, which only split extents.

**Test:** `tests/regressions/disks/test_tombstones_deadlock_full_pool.py` and `test_small_punches_deadlock_full_pool.py`.

**Cost:** In that state, a hole punch gets `ENOSPC`, and any other truncation waits until files are deleted.

**Limit:** Only the primary checks. From reading, a much fuller member that cannot be replaced still stores its tombstones.

**The wait is open** (`test_truncation_waits_in_full_pool`). It ends with a deletion, so it is better than the deadlock. These
designs were rejected without being built:

| Design | Why |
|---|---|
| Skip the groups that store nothing of the file | Another client that still has the old size would find the old generation there, and read zeros beyond the end |
| Fail the call when a group refuses | The size is already committed, and other groups have discarded their bytes |
| The leader refuses first, if the tombstones exceed the available space | It could refuse the retry of a truncation that has taken effect. Concurrent truncations would still pass |
