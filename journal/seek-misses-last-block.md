# `SEEK_HOLE` missed the last block of an uninspected write

**Found by** a model developer; it was a known issue.

**Symptom.** A process outside its mount's PID namespace wrote 70,000 bytes, and `SEEK_HOLE` then returned a lower offset. A sparse
copy would have omitted the last block.

**Cause.** The mount retains that block until the call is known to have ended. `SEEK_HOLE` and `SEEK_DATA` did not look at it.

**Fix.** The kernel sends both under the exclusive inode lock, so no write call is running. They first write all retained blocks.

**Test.** `tests/regressions/io_uring/test_seek_misses_last_block.py`.
