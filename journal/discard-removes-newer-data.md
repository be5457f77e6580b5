# `discard-lost-data` discards files that were saved after the loss (open)

**Found by** an independent model tester.

**Symptom.** After `server remove --lost`, a file is saved in a lost group, and a server restarts. The file is readable until
`discard-lost-data`, and then gives `EIO`.

**Cause**, from reading. The command discards everything up to the group's base version, which each configuration change advances.

**Fix.** None was tried yet. The limit must be the end of the versions that the members lack.

**Test.** `tests/regressions/restore/test_discard_removes_newer_data.py`, an expected failure.
