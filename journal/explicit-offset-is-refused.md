# An io_uring read at an explicit offset fails with `EINVAL` (open)

**Found by** an independent model tester, as a regression of [the io_uring guard](io-uring-offsets.md).

**Symptom.** On a kernel with that defect, an operation at the offset -1 finishes, for example on a pipe, and a file then gets its
descriptor number. An operation at the explicit offset that equals the descriptor's offset fails with `EINVAL`, also when repeated.

**Cause.** A submission entry stays in the caller's memory until the ring reuses it, and does not show whether it has finished.

**Why it remains.** Searching only the ring of the current `io_uring_enter`, or only the newest entries, would miss linked and deferred
operations at the offset -1, which would then overwrite each other. No change was built.

**Test.** `tests/regressions/io_uring/test_explicit_offset_is_refused.py`, an expected failure.
