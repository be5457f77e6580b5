# An eviction released the allocation of an empty file

**Found by** a model tester.

**Symptom.** An empty file had 64 MiB from `FALLOC_FL_KEEP_SIZE`. After the eviction of a mount that had it open for writing, `st_blocks` was 0.

**Cause.** The trim of an empty file replaces its data ID, and the allocated pieces belong to that ID. The trim after a lost write did the same.

**Fix.** From feature version 5, an empty file with pieces is truncated in place, like any other.

**Tests.** `trim_of_an_empty_file_keeps_its_allocation_from_version_5` and `test_allocation_of_an_empty_file_survives_the_eviction_of_a_writer`.

**Cost.** That trim waits for the storage servers.
