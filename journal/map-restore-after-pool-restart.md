# The map could not be restored after a restart of the pool

**Found by:** the developers, who had documented it as a limit.

**Symptom:** After the loss of the map service and a restart of the storage servers, the servers exited and `restore
map` was refused, although every byte was on disk.

**Cause:** Servers kept the group table only in memory.

**Fix:** Each server appends the map's deltas to the file `map`. If its registration is refused, it offers that map to
the leader, and waits for the restore. Saving every revision before applying it was rejected by reading: a server with a
hung or full disk could then no longer follow the map, and its data would be unreadable. So a server waits at most 250
ms, and only for a revision that makes it a member. The restore stays safe because each offer has the highest epoch that
the store has installed: a server whose store is ahead of the newest map counts as silent, like one with a known old
disk.

**Test:** `tests/regressions/restore/test_map_restore_after_pool_restart.py`.

**Cost:** One sync on the first disk for each revision, in the background, and up to 250 ms more for an activation on a
busy disk. A second copy of the map in memory. Not measured.

**What remains:** Servers of earlier releases save nothing.
