# Replaced map members that resume receive the evictions (open)

**Found by** an independent model tester.

**Symptom.** Three map members were paused, replaced with `restore map`, and resumed. Restarted metadata members recorded their
evictions there, so no storage server refused the evicted mount. It overwrote saved files in 2 of 8 evictions.

**Cause.** A map leader compares its epoch with the servers' only while it waits for witnesses, which is after a restart.

**Not tried yet.** It could also do so whenever no server sends heartbeats, and commit no eviction meanwhile.

**Test.** `test_resumed_map_members_take_evictions`, an expected failure.
