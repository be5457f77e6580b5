# A cycle of `fcntl` waits was not detected

**Found by** an independent model tester.

**Symptom.** Three processes held a read lock on one byte. Two upgraded it, the third unlocked, and the two waited forever.

**Cause.** The check followed only the first conflicting lock of each request, here that of the third process. Linux does the
same, but repeats the check at each release.

**Fix.** From feature version 3, the check follows every conflicting lock and every queued request of its owner, to a depth of
10. The version is in the replicated state, so all members and every replay decide alike. A cycle that a *grant* closes
needed [a second fix](grant-closes-lock-cycle.md).

**Tests.** `locks::cycle_through_a_lock_with_several_holders_is_a_deadlock`, and the regression case `lock_cycle_never_detected`.

**Cost.** A request that must wait scans the queued requests of all files once for each level. Not measured.
