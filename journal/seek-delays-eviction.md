# An eviction beside `SEEK_END` stalled other mounts for 10 s

**Found by** an independent model tester, as a regression of [the fence's barrier](seek-returns-fence-size.md).

**Symptom.** While a mount with uninspected `SEEK_END` calls was evicted, another mount's extending write took 10 s.

**Cause.** A `SEEK_END` on an evicted descriptor queried the size in the new session, under the inode lock. The query waited for the end of the old
session, that for the fence, and the fence for the lock.

**Fix.** The call fails with `EIO` as soon as its descriptor's session has ended.

**Test.** `eviction_ends_a_waiting_seek`.

**Cost.** None known: the call already gave `EIO` after its query.
