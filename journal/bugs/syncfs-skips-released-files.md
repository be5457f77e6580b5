# `syncfs` returned 0 without the writes of a killed process

**Found by** a model tester.

**Symptom.** A writer was killed while its save waited for the servers. `sync -f` returned at once, and a crash of the mount then lost the write.

**Cause.** A killed process does not wait for its flush. The release removed the file from the mount's table before it saved, and `syncfs`
listed only that table.

**Fix.** The table keeps a released file in a second set until its save has ended, and `syncfs` saves both sets.

**Test.** `test_syncfs_waits_for_the_writes_of_a_killed_process`.

**Cost.** One more insertion and removal in a hash table for each close.
