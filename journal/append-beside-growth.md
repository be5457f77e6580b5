# An append beside another mount's growing `ftruncate` gave an impossible size

**Found by** an independent model tester.

**Symptom.** At the size S, an append of 100 bytes raced with `ftruncate(S + 50)`. In 253 of 300 rounds the size was S + 100, which neither order gives.

**Cause.** The append's condition is checked by a storage server, and a growth changed only the metadata service's size.

**Fix**
- Without a lease, a change of the size holds the append lock in shared mode. Such changes do not wait for each other.
- A growth then reads one byte at the old end, which [refuses the appends on their way](append-lands-below-saved-size.md). It needs no space.
- An append gets the state of the lock and the committed size in one reply, so it cannot miss a growth that has just released the lock.
- A growth under a range lease needs none of that, unless the client has already returned the lease.
- `FALLOC_FL_ZERO_RANGE` extends a shared file before it clears the range. An append between the two steps had stayed in the range.

**Failed attempt.** A growth beside another writer started a new generation, like a shrinking truncation. It
[duplicated bytes](growth-duplicates-append.md), and its tombstones blocked the file in a full pool.

**What remains.** An uninspected `ftruncate` [had its own cause](design/write-rollbacks.md).
An uninspected `RWF_APPEND` [cannot be ordered](rwf-append-after-faults.md) with a growth.

**Tests.** `tests/regressions/client/test_append_beside_growth.py`, and the scenario `appends_beside_size_changes`, which fails in 4 of 12 seeds without the lock.
`test_append_order_limits.py` has the expected failure.

**Cost.** Without a lease, `ftruncate` and `fallocate` take two more commits and a size query, and a growth takes one read. A mount that is
paused in such a call blocks the file's appends. Files under range leases or an exclusive lease send no more messages. The median of 300 growing
`ftruncate` calls without a lease rose from 5.0 to 6.2 ms to 10.6 to 15.3 ms (three runs each, debug builds, a load average of 150 on 32 cores).
