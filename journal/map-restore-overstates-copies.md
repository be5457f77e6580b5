# A restored map overstated the copies

**Found by:** an independent model tester.

**Symptom:** After a restore during a migration, the health was `ok` with two copies, and `remove --lost` approved
giving up the last ones.

**Cause:** The restore left each group's copy history empty, which means that complete former members hold everything.
The records of old disks came from the backup too.

**Fix:** The history is inferred from the row: a former member counts only up to its last version. A range without a
complete holder counts as needing each incomplete one, so that `discard-lost-data` does not take it for lost. The
server's row now has its last old-disk incarnation, and a configuration proves the incarnations that its members have
stored.

**Test:** `tests/regressions/restore/test_map_restore_overstates_copies.py`. Also `state::tests::restores`.

**Cost:** The health can be worse than the truth until the migration ends.
