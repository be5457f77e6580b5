# A mount that got `SIGTERM` discarded writes that had returned

**Found by** a model tester.

**Symptom.** A program kept writing while its mount ended. The file lacked 70 to 150 KB of writes that had succeeded.

**Cause.** `Client::close` saved once, and then ended the session. The mount kept serving its open files, so it accepted writes during that
save. A program that uses the library had the same race.

**Fix.** Each change of an open file holds a lock shared, and `close` takes it for good before it saves. A write thus either fails without an
effect or is saved. Checking a flag after each write was rejected: that write would fail although it can be saved.

**Test.** `client/test_end_of_mount.py`.

**Cost.** Two atomic operations for each write. The wait for running writes caused [a regression](blocked-write-prevents-saves-at-sigterm.md).
