# A nearly full pool delays writes and stops repair

The documents stated both. Neither is fixed, and no fix was attempted.

A write to a full server waits for groups to leave it. Repair leaves a reserve for writes, so it stops although its copies might
fit. `tests/regressions/disks/test_nearly_full_pool.py` has an expected failure for each.

Each is one side of a trade. Without the wait, writes get `ENOSPC` while other servers have space, which `unequal_servers` forbids.
Without the reserve, a failure makes repair fill the pool, and writes fail instead. A group with a single copy already ignores the reserve.

A repair whose copies fit has since [been allowed to finish](design/backfill-reservations.md#repair-and-the-space-for-writes).
