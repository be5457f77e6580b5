# Uninspected synchronous writes failed with `EINTR`

**Found by** a model developer; it was a known issue.

**Symptom.** From outside the mount's PID namespace, 91 of 200 sequential `O_DSYNC` writes of 4 KiB to a shared file failed. An
unaligned one of more than 1 MiB got a short count.

**Cause.** Such a write took no [range lock](late-last-block.md), so the mount refused each request that might continue its block.

**Fix.** It takes the lock like any other write, and holds it during its save. The save waits for the other mounts' kernels, so
none of their page transfers may depend on the lock:

- The reads and writes of cached pages now ignore range locks. They are not atomic per block anyway.
- A page on the writer's own mount waits for the block with the usual timeout, also during the save.

**Test.** `tests/regressions/io_uring/test_synchronous_write_is_refused.py`.

**Cost.** Three more round trips. Not measured.
