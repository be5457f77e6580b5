# Servers that died long ago blocked the map restore

**Found by:** an independent model tester.

**Symptom:** With three dead servers whose data had been repaired, `restore map` was refused for good.

**Cause:** Every silent server in service counted against the limit of two.

**Fix:** A server that the newest map shows as down and as a member of no group does not count.

**Test:** `tests/regressions/restore/test_dead_servers_block_map_restore.py`.

**Cost:** None.
