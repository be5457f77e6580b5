# A second plain read fails with `EINTR` (open)

**Found by** an independent model tester, as a regression of [the io_uring guard](io-uring-offsets.md).

**Symptom.** On a kernel with that defect, a caller that the mount cannot inspect reads 1 MiB of a file of 4 KiB, rewinds, and reads
again. If any file of the mount was ever polled, the second read fails with `EINTR`. It has no effect, and can be repeated.

**Cause.** An io_uring read of 2 MiB and its misplaced repetition cause the same two requests. Only the caller's system call
distinguishes them.

**Why it remains.** Accepting the request would fill an io_uring buffer with repeated bytes, which is worse than the error. An expiry
of the short operation would do so whenever its thread is delayed. No change was built.

**Test.** `tests/regressions/io_uring/test_repeated_read_fails.py`, an expected failure.
