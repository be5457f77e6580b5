# A member that had moved with its directory became an unreachable leader

**Found by:** an independent model tester.

**Symptom:** After the leader's restart at a new address, calls blocked although four members ran at their addresses.

**Cause:** It won the election over its outgoing connections, and the followers directed callers to its recorded
address.

**Fix:** A member whose `node.address` differs from the recorded one takes no part until it answers there. Refusing the
start was rejected by reading: `member add` may have recorded another spelling of the same address.

**Test:** `tests/regressions/services/test_moved_member_becomes_unreachable_leader.py`.

**Cost:** A member with such a spelling must be able to reach itself through it.
