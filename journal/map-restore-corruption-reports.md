# A restored map had the backup's corruption reports

**Found by:** an independent model tester.

**Symptom:** The health was `degraded` with an unreadable file, and `unavailable` after that file's deletion.

**Cause:** A server sent its report only when that changed.

**Fix:** A server sends it again when the epoch jumps by the restore's margin.

**Test:** `tests/regressions/restore/test_map_restore_corruption_reports.py`.

**Cost:** None.

**What remains:** A server that restarts during the outage finds blocks that the backup lacks only by a read or a scrub.
