# A restore revived deleted bytes

An independent model tester found it. Files were empty at the backup, and were then written and deleted while one server was
down. After the restore, that server's copies showed in the files' holes, and `verify` reported unequal copies.

The deletion was only in the lost log, and the restore made the data ID live again. Now a restored file of which no surveyed
copy has anything gets a new data ID. The old one stays until `release-data`. A file in a group that has lost data keeps its
ID, because its holes there must give `EIO`.

`tests/regressions/restore/test_restore_revives_deleted_data.py` shows it. The cost is one more update for each empty file
of a restore, which I did not measure.

The case failed again, in `verify`, once the server had to [return before the restore](restore-misses-deletion.md). The survey
then found its bytes, so the files kept their IDs, and the trim at the first open skipped each group whose primary had nothing.
A partly deleted file now gets a new ID if it is empty, and otherwise moves to the quarantine directory.
