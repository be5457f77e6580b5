# After a restore, `checkpoint commit` accepted cut files

**Found by** a model tester.

**Symptom.** A backup ran while ranks wrote a checkpoint. After its restore, the commit sealed files with half of their bytes, and removed the last good checkpoint.

**Cause.** A backup has no handles, and the restore marked a file as having lost a write only if it lowered its size.

**Fix.** The backup marks each file that has a writer, as an eviction does. The check also refuses a file with bytes after its restored size.
That covers older backups, and namespaces that were restored earlier. From feature version 5, that mark outlasts the trim of those bytes.

**What remains.** A backup that `c66a8388` wrote does not show a writer that stored nothing beyond the file's size afterwards.

**Tests.** `restore/test_restore_of_unfinished_work.py`, and `files_with_a_writer_at_the_backup_or_with_later_writes_are_no_part_of_a_checkpoint`.

**Cost.** A file that was complete, but still open at the backup, must be written again before a commit.
