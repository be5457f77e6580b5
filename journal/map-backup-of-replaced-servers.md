# An old map backup named only servers that had left

**Found by:** an independent model tester.

**Symptom:** `restore map` was refused for good, although every current server ran.

**Cause:** The restore found servers only through the backup.

**Fix:** A server whose heartbeat finds a leader with a lower revision offers its map. The addresses in the newest map
are still queried, for servers of earlier releases.

**Test:** `tests/regressions/restore/test_map_backup_of_replaced_servers.py`.

**Cost:** A restore waits up to 4 s for the offers of servers that are down.
