# `upgrade finish` beside an emptied map service ended every older server

**Found by:** an independent model tester.

**Symptom:** The storage servers of an earlier release exited. They had the only group table, so no backup could be restored.

**Cause:** The command checked the releases of the servers in the map, and the emptied map had none.

**Fix:** `upgrade status` and `upgrade finish` fail while no group has servers.

**Test:** `tests/regressions/upgrade/test_upgrade_finish_beside_empty_map.py`.

**Cost:** They also fail in a new cluster before its first `server add`.
