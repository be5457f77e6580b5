# A full pool deadlocked servers with several disks

An independent model tester filled servers of 12 file systems with 16 KiB files. Deletion then freed nothing, and the
servers could not restart.

## Cause

The space for the journal and the snapshots was subtracted from the sum of all directories, so the first one kept a twelfth
of it. Snapshots no longer fitted, the journal took the last bytes, and every way to free space needs a journal record.

## Fix

- The first directory keeps that space itself, at least 1.5 times the last snapshot. Compaction moves payloads away as the
  index grows, and the store is full if the index alone fills that disk.
- A journal whose file system is full continues in another directory, and a start tolerates a frame whose second copy does
  not fit. A store that `75473a1` had left blocked started, applied the deletions and took writes again (one run).
- A payload goes only to a directory that has room for all of it. Otherwise its write held back the record of the deletion.

Scheduling by the free space after the reserve failed `unequal_directories_fill_in_proportion`, so the reserve is only a limit.

Tests: `test_full_pool_journal_deadlock`, and `first_directory` in the store's tests.

## Cost

Not measured. In a nearly full store, compaction moves about as many bytes as the index has. A small first disk limits the
number of extents. A server cannot return to an earlier release [while its journal is elsewhere](journal-overflow-blocks-downgrade.md).
