# A paused migration stopped the repair of newer data

**Found by:** an independent model tester.

**Symptom:** Servers were added during a pause, files were saved, and an added server was lost. Some files kept two copies until
`migration resume`, or one after two losses.

**Cause:** A member estimated the holders of its last missing version from the current and former members. That included those that
had joined later, and it ignored the ranges in between. The job thus counted as migration.

**Fix:** The member takes the most urgent priority of all past ranges in the group's row that it is not known to have. This needs
feature version 3. Under a maximum rate, a round also ends every 5 s while a server is excluded, to notice the end of the repair delay.

**Test:** `tests/regressions/servers/test_pause_stops_repair_after_addition.py`.

**Cost:** The whole group is then copied as a repair, also its older data that has three copies.
