# Map members that returned after a restore formed a second service

**Found by:** an independent model tester.

**Symptom:** Three members were given up, and `restore map` created a new service. They then started with their disks. Both
services led the pool, and saved files read as zeros.

**Cause:** An outdated service took over any newer map of the servers, also one that another running service owned.

**Fix:** A restore adds a million to the epoch. A leader that finds a server half of that ahead exits instead of taking
over. While it waits for its servers after a restart, it asks them for their epochs. A service ID in the map was not
built, because it would work only from feature version 3.

**Test:** `tests/regressions/restore/test_lost_map_members_return.py`.

**Cost:** Members that all return on disks from before a restore or a takeover need `restore map`.
