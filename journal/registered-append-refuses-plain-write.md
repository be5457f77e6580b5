# A plain io_uring write failed after an append to a registered file

**Found by** an independent model tester, as a regression of [the size query for appends](rwf-append-at-stale-size.md). No release has it.

**Symptom.** A process had appended to a local log with `RWF_APPEND`. Its write into a hole of a shared file then got `EINTR`.

**Cause.** A registered file can be any file, and one possible append counted as proof of the flag.

**Fix.** If the entries disagree, the write is treated like that of a caller that the mount may not trace.

**Test.** `tests/regressions/io_uring/test_registered_append_refuses_plain_write.py`.
