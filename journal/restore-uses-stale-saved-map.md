# A restore accepted the saved map of a server that had long been down

**Found by:** an independent model tester, who checked the saved map.

**Symptom:** One server had missed the pool's growth from three servers. Its map was restored, and saved files read as
old data or zeros. Saving the map had made this reachable after a crash.

**Cause:** The limit of two silent servers counted only the servers of the stale map. Those two had formed groups with
servers that it did not list.

**Fix:** Unless every server answers, at least three must. Three cannot all have been left behind within the failure
model. `--accept-stale-data` overrides the rule for servers whose disks are gone.

**Test:** `tests/regressions/restore/test_restore_uses_stale_saved_map.py`.

**Cost:** A pool of three or four servers needs the option if fewer than three are left.
