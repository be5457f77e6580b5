# A map service on old disks continued from its old group table

**Found by:** a model developer, by reading.

**Symptom:** Servers that had joined since were refused, and the epoch went backward. Once the service's revision had
overtaken the servers', they would have applied its rows and discarded data.

**Cause:** Revisions of two histories were compared as numbers.

**Fix:** The leader tracks the highest revision that it has published in its term. A server of its map with a higher one
proves a lost history, even after the leader's own revision has overtaken. The leader then publishes and commits
nothing, and restores the servers' newest map with its own state as the backup.

**Test:** `tests/regressions/old_state/test_map_service_behind_its_servers.py`.

**Cost:** No change of the map until all but two servers have answered.

**What remains:** see [the overtaken revisions](outdated-map-overtakes-saved-maps.md).
