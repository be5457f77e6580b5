# Reading a checkpoint made its duration almost 0

**Found by** a model tester.

**Symptom.** After a checksum of a file that was written for 5 s, `duration_seconds` was 0.003.

**Cause.** The access time stood in for the creation time, and the first read replaces it.

**Fix.** From feature version 5, an inode stores its creation time.

**Test.** `totals_are_exact_for_a_file_that_has_several_names_and_was_read`.

**Cost.** Nine bytes in each inode.
