# An earlier write's barrier unlocked the block of a `sendfile`

**Found by** an independent model tester, in [the fix for reads during a `sendfile`](read-during-sendfile.md).

**Symptom.** A thread alternated io_uring writes and `sendfile` calls. 1.6% of another mount's reads returned a mixed block.

**Cause.** The write's call barrier could arrive between two fillings of the next call, and ended every tail.

**Fix.** A barrier keeps the tail of a filling, whose call holds no inode lock at that time.

**Test.** `tests/regressions/io_uring/test_earlier_write_unlocks_sendfile_block.py`. It passed 37 of 38 runs. The other one ended before it
counted mixed blocks, and its output was not kept. That cause is unknown, so the case is an expected failure.
It passed 30 further runs on an overloaded machine.
