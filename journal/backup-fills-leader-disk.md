# A finished backup filled the metadata leader's disk

**Found by:** an independent model tester.

**Symptom:** After `backup namespace`, the leader's database grew by 20 MiB/s until the member exited.

**Cause:** The backup's view of the database stayed open for 60 s after the last part, and no page was reused meanwhile.

**Fix:** The last part closes the view. A repeated request for that part needs none.

**Test:** `tests/regressions/disks/test_backup_fills_leader_disk.py`.

**Cost:** None.

**Limit:** An [abandoned backup](abandoned-backup-fills-disk.md) still held its view.
