# An abandoned backup filled the metadata leader's disk

**Found by:** an independent model tester.

**Symptom:** After a failed `backup namespace` beside many changes, the leader's database grew until the member exited.

**Cause:** No page is reused while a backup's view is open, and only 60 s without a request closed it.

**Fix:** The leader ends a backup once a quarter of the free space at its start is used, and less than twice the member's
headroom is left.

**Test:** `tests/regressions/disks/test_backup_fills_leader_disk.py`.

**Cost:** Such a backup fails, and must be repeated with more space or fewer changes.
