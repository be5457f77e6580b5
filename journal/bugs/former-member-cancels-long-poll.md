# A running former member made all mounts hang

**Found by** a model tester.

**Symptom.** After the replacement of a metadata leader that kept running, every mount hung from about 20 s on, with the health `ok`.

**Cause.** The search for the leader sent the session's renewal, a long poll, to the new leader, and went on to the other addresses. A former
member answered last, and named no leader. The search then dropped the pending poll, in every round, so the lease expired. A current
member that knows no leader had the same effect.

**Fix.** The search keeps an attempt at an address that any member has named in this round, and asks the others again meanwhile.

**Rejected.** Simply waiting for that attempt would delay each election, if a former member names a machine that is off.

**Test.** `member_without_a_leader_does_not_cancel_a_long_poll` in `epochfs-transport`.

**Cost.** None.
