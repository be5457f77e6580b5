# A rename that lowered the usage got `EDQUOT`

**Found by** a model tester.

**Symptom.** Under a limit of 16 MiB, a file of 8 MiB could not replace one of 10 MiB. At the file limit, no file could replace another.

**Cause.** The check added the moved inodes, and subtracted nothing.

**Fix.** From feature version 5, it uses the net change of each scope. A replaced file that is open or has another name stays counted, and is not subtracted:
a user could otherwise collect any number of open, replaced files.

**Tests.** `rename_subtracts_what_it_deletes_or_exchanges`, and `commands/test_quota_accounting.py`.

**Cost.** An exchange of two directories across quotas scans the start of each tree twice.
