# A nearly full pool delays writes and stops repair

The documents stated both. Neither is fixed, and no fix was attempted.

A write to a full server waits for groups to leave it. Repair leaves a reserve for writes, so it stops although its copies might
fit. `tests/regressions/disks/test_nearly_full_pool.py` has an expected failure for each.
