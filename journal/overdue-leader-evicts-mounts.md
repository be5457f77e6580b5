# A leader that waited for the map service evicted every mount

**Found by:** an independent model tester, who checked the [wait after a pause](resumed-metadata-members.md).

**Symptom:** A member that had been paused, and did not reach the map service, became the leader. All calls waited although
four members could serve, and after the session timeout every mount was evicted.

**Cause:** That leader refused renewals, but kept expiring sessions and kept its leadership.

**Fix:** It expires no session meanwhile, and transfers the leadership to the next member after 3 to 6 s.

**Test:** `tests/regressions/services/test_overdue_leader.py`.

**Cost:** If all members wait, the leadership rotates until the map service answers.

**What remains:** In 1 of 11 runs of `test_overdue_leader_transfers_leadership`, the leader logged no transfer, and the case
failed after its 120 s. The cause is not known. It did not recur in 16 further runs. A paused member now
[asks the storage servers](replaced-metadata-members-keep-serving.md), so the case no longer depends on a transfer.

**Found later:** `needs_witness` was updated only after an applied entry, and an overdue leader applies none. If followers had
lagged at the last commit, it stayed true and suppressed the transfer. The case now sets that up, and blocks the leader's
links to the storage servers. It fails 3 of 3 times before the fix, and passes 20 of 20 times after it. Its first version passed either way:
`restore_links` had removed the rule that marks connections, so the second block had no effect.
