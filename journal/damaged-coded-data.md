# Damaged coded data outlived `discard-lost-data`

**Found by:** reading the documents.

**Symptom:** After the loss of three holders, the health stayed `unavailable` and the other holders could not be drained,
until the file was deleted or overwritten.

**Cause:** The command applied only to whole groups, so the primaries kept reporting the extent.

**Fix:** The command records its epoch, and lets the lost servers leave the server table. An older extent with three such
holders stays live, so reads give `EIO` and `locate --damaged` lists it, but it counts toward neither the health nor drains.
This needs feature version 3.

**Test:** `tests/regressions/restore/test_damaged_coded_data_after_discard.py`.

**Rejected:** A group's loss record would also take away its intact files. Absence from the server table alone is no consent,
because a restored map can lack servers.

**Limits:** [corrupt-coded-data.md](corrupt-coded-data.md) covers corrupt fragments, and the space of the remaining ones.
