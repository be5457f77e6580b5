# Unaligned copies from two mounts deadlocked

**Found by** an independent model tester, as a regression of [the fix for reads during a `sendfile`](read-during-sendfile.md).
No release has it.

**Symptom.** Two mounts ran `copy_file_range` or `sendfile` into one file at unaligned offsets, beside a reader or a third writer.
All calls on the file stalled for multiples of 10 s, the lifetime of a range lock, and reads then returned mixed blocks.

**Cause.** Each filling kept the range lock of its last block until the next one was written. The locks were taken in ascending
order, but the next filling also waited for the mount's running reads and writes. By the code, the cycle is: mount A holds block 1
and waits for block 2; mount B holds block 2 and waits for its own reader; that reader waits for block 1.

**First fix.** A filling takes no range lock. It excludes reads only under the exclusive lease. That undoes the earlier fix for a file
that is open on another mount: a read can again see the first part of a block while the copy runs.

**Fix.** A filling completes its locked block and releases that lock before it takes the next, as [other writes do](late-last-block.md).

**Tests.** In `tests/regressions/client`: `sendfile_deadlock`, `sendfile_deadlock_of_disjoint_ranges`, and `read_during_sendfile_of_other_mount`.
