# `rename` succeeded without effect when the file was renamed back

**Found by** a count of the successful calls, added to the regression case `rename_returns_estale`.

**Symptom.** Two mounts renamed one file between two names. The successes in the two directions differed by more than one, so
two processes that use the name as a lock could both hold it.

**Cause.** When the lookups of the source and the target find one inode, [the mount](concurrent-renames.md) looks the source up
again. If the file had returned by then, it took the names for hard links, and the kernel returned success without a request.

**Fix.** The names count as hard links only if the inode is no directory, has several links, and has kept its `st_ctime`.
Comparing only the time failed in 6 of 8 runs: both lookups could return the time of the later rename.

A file with several links still met that race, because the lookup of a repeated call reads its attributes after its name. The mount
therefore looks up both names again. Each rename raises a file's `st_ctime`, so two results with the earlier time belong to one state.

**Test.** `rename_returns_estale`, with and without a hard link.

**Cost.** Two more lookups for a rename whose names lead to one inode.
