# A former member's old disk counted as a copy

**Found by:** the simulator.

**Symptom:** The health, `ok-to-stop` and `remove --lost` counted a copy that a disk lacked, if that disk was newer than
its last report.

**Cause:** Only an activation compared a server's log with the group's, and a former member takes part in none.

**Fix:** Before it serves, a restarted server compares its log of each group that it has left with the durable version
in the row. If it is behind, it registers again at log position 0, which the map service records as an old disk.

**Test:** `tests/regressions/old_state/test_former_member_with_old_disk.py`.

**Cost:** None.
