# A mount kept the group count of an emptied map service

**Found by:** an independent model tester.

**Symptom:** A mount started before `restore map`. Afterwards its `fsync` never returned, and the health was `ok`.

**Cause:** The emptied service formatted its default number of groups, and served it. A writer keeps the first count.

**Fix:** A map without servers gives clients no routing, so they wait for the restore.

**Test:** `tests/regressions/restore/test_mount_keeps_group_count_of_empty_map.py`.

**Cost:** A mount that starts beside an emptied map service waits.
