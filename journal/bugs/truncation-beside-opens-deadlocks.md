# A truncation by path stopped the mount beside opens of the file

**Found by:** a model tester. `c66a8388` has it too.

**Symptom:** Within seconds of `truncate` or `O_TRUNC` beside six or more processes that opened and closed the file, every request to the mount hung. All FUSE threads waited for a mutex.

**Cause:** The truncation searched the file table for a descriptor with the exclusive lease, and so locked the inode's state machine under the table's read lock. The
state machine reads the table under its own lock, and waited behind an open that had asked for the write lock.

**Fix:** The lease is checked after the search. The table's other searches lock no state machine.

**Test:** `test_truncations_by_path_return`.

**Cost:** None.
