# File locks

The release or grant of a lock was not ordered with a close, a kill or another wait.

## A non-blocking `flock` failed after another mount's `close`

**Found by** an independent model tester; it remained after [abandoned calls](abandoned-calls.md#a-killed-or-cancelled-call-took-effect-after-later-calls).

**Symptom.** During elections, 21 of 240 jobs could not lock a file on one mount that they had just closed on another.

**Cause.** `close` returns before the kernel sends the release, and a flush does not say whether it is the last one. The other mount
retried for 250 ms, but could find the new leader much earlier than the unlock.

**Fix.** From feature version 3, the last attempt follows a `WaitForUnlocks`. The leader asks the holder of each conflicting lock, until
one is still held after the answer. A mount answers once it has finished a running release of that owner, including its save.

**What remains.** A mount that has not renewed its session for 6 s is not asked, so that the call stays non-blocking. If it
stopped between the `close` and the unlock, it keeps the lock until it resumes or is evicted.

**Test.** The regression case `closed_flock`.

**Cost.** A refused attempt takes two more round trips, or [up to 8 s](#a-non-blocking-flock-blocked-while-a-killed-holders-writes-could-not-be-saved) if its holder's mount does not answer. Not measured.

## A non-blocking `flock` blocked while a killed holder's writes could not be saved

**Found by** an independent model tester of [closed flock on other mount](#a-non-blocking-flock-failed-after-another-mounts-close).

**Symptom.** With one of three storage servers paused, the call had not returned after 25 s.

**Cause.** It waited without a limit for the holder's release, which saves before it unlocks.

**Fix.** It waits for at most 8 s, and then fails with `EAGAIN`: the lock is still held for the unsaved writes.

**Test.** The regression case `nonblocking_flock_waits_for_save`.

**Cost.** None: the call used to wait longer.

## A cycle of `fcntl` waits that a grant closed was not detected

**Found by** the model developer of [undetected lock cycle](#a-cycle-of-fcntl-waits-was-not-detected); it was a known issue.

**Symptom.** One thread of a process got a lock while another one waited. Two calls then waited for each other forever.

**Cause.** The service searched for a cycle only when it queued a request.

**Fix.** From feature version 3, the leader also searches at each `WaitForLock`, which a client repeats every 2 s. It follows only
older requests, so one request of a cycle gets `Deadlock`. Its client cancels it, and reports a grant if that came first. Removing
the request in the replicated state would need a stored result, because a request that has left the queue counts as granted.

**Tests.** The regression case `grant_closes_lock_cycle`, and `locks::cycle_that_a_grant_closes_fails_only_its_newest_request`.

**Cost.** One search for each waiting `fcntl` call every 2 s. It reads only the queues of the blocking sessions. Not measured.

## Two mounts held one `fcntl` lock after a holder was killed

**Found by:** an independent model tester, whose recorded load lost two updates of a counter.

**Symptom:** A holder is killed in a delayed `fsync`, and another process of its mount gets the lock. When the delay ends,
another mount gets it too: in 18 of 18 attempts with the callers on one CPU, and in 1 of 6 otherwise. Release `75473a1` has it too.

**Cause:** The kernel reuses the lock owner ID, so the dead process's delayed unlock released the new lock. A mutex ordered the two, but it
belonged to the mount's `OpenInode`, which the dead process's release had dropped.

**Fix:** The mutex belongs to the library's `Inode`, which has the locks and outlives the flush. A weak reference to the `OpenInode` would also
have revived its size and page state.

**Test:** `tests/regressions/client/test_lock_after_killed_holder.py`.

## A cycle of `fcntl` waits was not detected

**Found by** an independent model tester.

**Symptom.** Three processes held a read lock on one byte. Two upgraded it, the third unlocked, and the two waited forever.

**Cause.** The check followed only the first conflicting lock of each request, here that of the third process. Linux does the
same, but repeats the check at each release.

**Fix.** From feature version 3, the check follows every conflicting lock and every queued request of its owner, to a depth of
10. The version is in the replicated state, so all members and every replay decide alike. A cycle that a *grant* closes
needed [a second fix](#a-cycle-of-fcntl-waits-that-a-grant-closed-was-not-detected).

**Tests.** `locks::cycle_through_a_lock_with_several_holders_is_a_deadlock`, and the regression case `lock_cycle_never_detected`.

**Cost.** A request that must wait scans the queued requests of all files once for each level. Not measured.
