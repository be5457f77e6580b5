# A backup of an empty map service ended every storage server

**Found by:** an independent model tester.

**Symptom:** A periodic `backup map` of the emptied service replaced the good backup. Its restore succeeded, and all
servers exited with the last group table.

**Cause:** The restore asked only the servers in the backup, so no answer at all was enough. A server applied a map
before it checked that the map had it.

**Fix:** `backup map` is refused unless a group has had members. A restore needs a server's group table. A server checks
its own row before it saves or applies a map.

**Test:** `tests/regressions/restore/test_map_backup_without_servers.py`.

**Cost:** A new cluster has no map backup until `server add`.
