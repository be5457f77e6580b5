# A later open did not learn that the size is watched

**Found by** an independent model tester, in [the fix for `RWF_APPEND`](rwf-append-at-stale-size.md).

**Symptom.** After another mount had reopened and extended the file, an uninspected append landed at the offset 0.

**Cause.** The leader set `is_size_watched` only for an open that had waited for a recall.

**Fix.** It sets the field in every reply to an open.

**Test.** `tests/regressions/io_uring/test_later_opener_ignores_size_watch.py`.
