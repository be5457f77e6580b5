# A directory that another mount had moved could not be renamed

**Found by** an independent model tester; it was a known issue.

**Symptom.** While a process had the directory open, its `rename` to a third parent failed with `ESTALE` each time.

**Cause.** The kernel moves its one entry of a directory when a lookup finds it elsewhere. That needs the mutex that the rename holds.

**Fix.** If the kernel's entry has another parent, the rename's lookup gets `ESTALE`. The first request of the kernel's repetition
comes before its locks. The mount then looks the new name up itself, which moves the entry. It needs root and an inspected caller.

**What remains.** After a lookup of the old name, the path of a descriptor ends in `(deleted)`, and `getcwd` fails, until the new
name is looked up. Before that lookup the path is the old one. The kernel builds both without a request, and the service does not
know which mounts use a directory, so it cannot tell them of a move.

An uninspected rename still gets `ESTALE`, also for a directory that is only cached.

**Tests.** `test_directory_moved_by_other_mount.py`. Its last two cases are expected failures.

**Cost.** Two lookups by the mount itself for such a rename. Not measured.
