# Two mounts held one `fcntl` lock after a holder was killed

**Found by:** an independent model tester, whose recorded load lost two updates of a counter.

**Symptom:** A holder is killed in a delayed `fsync`, and another process of its mount gets the lock. When the delay ends,
another mount gets it too: in 18 of 18 attempts with the callers on one CPU, and in 1 of 6 otherwise. Release `75473a1` has it too.

**Cause:** The kernel reuses the lock owner ID, so the dead process's delayed unlock released the new lock. A mutex ordered the two, but it
belonged to the mount's `OpenInode`, which the dead process's release had dropped.

**Fix:** The mutex belongs to the library's `Inode`, which has the locks and outlives the flush. A weak reference to the `OpenInode` would also
have revived its size and page state.

**Test:** `tests/regressions/client/test_lock_after_killed_holder.py`.
