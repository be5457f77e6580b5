# A non-blocking `flock` failed after another mount's `close`

**Found by** an independent model tester; it remained after [abandoned-calls.md](abandoned-calls.md).

**Symptom.** During elections, 21 of 240 jobs could not lock a file on one mount that they had just closed on another.

**Cause.** `close` returns before the kernel sends the release, and a flush does not say whether it is the last one. The other mount
retried for 250 ms, but could find the new leader much earlier than the unlock.

**Fix.** From feature version 3, the last attempt follows a `WaitForUnlocks`. The leader asks the holder of each conflicting lock, until
one is still held after the answer. A mount answers once it has finished a running release of that owner, including its save.

**What remains.** A mount that has not renewed its session for 6 s is not asked, so that the call stays non-blocking. If it
stopped between the `close` and the unlock, it keeps the lock until it resumes or is evicted.

**Test.** The regression case `closed_flock`.

**Cost.** A refused attempt takes two more round trips, or [up to 8 s](flock-waits-for-save.md) if its holder's mount does not answer. Not measured.
