# A restore beside a partly lost group returned zeros

**Found by:** an independent model tester.

**Symptom:** A file was shrunk after the backup, and its groups then lost their older data. The restore did not list it, and
the removed bytes read as zeros.

**Cause:** The survey skipped every group with lost data, although its members still served the truncation's tombstone.

**Fix:** The survey takes the tombstones and log ends of each member of such a group that is up.

**Test:** `tests/regressions/restore/test_restore_ignores_lost_group.py`.

**Cost:** None.
