# The last block of an uninspected write landed after the call

**Found by** a model tester; it was a documented limit, and a test had been changed so that it did not show.

**Symptom.** A process outside its mount's PID namespace wrote 4 KiB, and then the same range through another mount. In 345 of
500 rounds, the earlier write replaced the later, saved one.

**Cause.** The mount could not know whether another request would complete the block, so it retained the block's first part
until the call had ended. Under a lease, other mounts wait for that. For a shared file nothing did.

**Fix.** From feature version 3, every request is written before its reply. If it ends inside a block of a shared file, the mount
first locks the range on the group's three servers, in memory. Other sessions' reads and writes of it wait until the call has
completed the block or has ended. A call releases one lock before it takes the next, and the servers are locked in one order.

A lock ends after 10 s, and does not move to a new member. That needs no fence, because nothing is left to write: a request
that may continue the block then fails with `EINTR`, which gives its call a short count.

| Rejected | Reason |
|---|---|
| Write at once, and refuse every request that may continue the block | 591 of 1,000 sequential writes of 4 KiB failed |
| A short count for each such request | Any request of 256 bytes can have a successor, so nearly every write would be short |
| Write the block's first part again with the second | Readers see half a block, and a wrong guess restores old data |
| Lock also for synchronous writes | Their save waits for other mounts' page reads, which would wait for the lock. [Adopted later](synchronous-write-is-refused.md) |

**Tests.** `tests/regressions/io_uring/test_late_last_block.py`, `io_uring_write_does_not_repeat_the_bytes_of_the_previous_call` in
its original form, the `callers` tests, and the unit test of `range_locks.rs`.

**Cost.** Three more round trips for such a request, and the end of the file's range leases. A mount that is paused or dies
with a lock delays up to 4 MiB of the file for 10 s, and its unfinished call can leave a part of a block. Not measured.
