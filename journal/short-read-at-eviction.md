# A large read is short when its mount is evicted

**Found by:** an independent model tester.

**Symptom:** A `pread` of 200 MiB returned between 1 and 12 MiB without an error, in 3 of 3 runs.

**Cause:** Inferred from the counts: the kernel splits the call, a later request fails, and the kernel returns the count of the earlier ones.

**Fix:** None.

**Test:** `tests/regressions/eviction/test_short_read_at_eviction.py`, an expected failure.
