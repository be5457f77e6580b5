# After a large job dies, its files stay blocked for minutes (open)

**Found by** a model tester.

**Symptom.** Eight mounts died with 768,000 saved files open. Their eviction stopped the metadata service for 17 s. The trims then ran at 800 per
second, so `stat`, `rm` and `open` of the last files would have waited for 16 minutes. The health was `ok`.

**Cause.** The leader trims one batch of 128 files at a time, in inode order, whoever waits. One apply releases all files of up to 1,024 sessions.

**State.** No fix was attempted; see [the plan](../design/overload.md).

**Test.** `tests/regressions/overload/test_trims_after_eviction.py`, an expected failure. It counts the trims before one awaited file's, among 2,049.
No test shows the long apply.
