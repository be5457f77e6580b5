# `rename` gets `ESTALE` after another mount has moved its directories (open)

**Found by** two model testers.

**Symptom.** (a) Another mount has earlier moved both the source and the target directory. (b) This mount has moved a directory, and another
one has moved it back; every further move then fails. Nothing is open or concurrent.

**Cause, from the code.** The kernel cannot move a directory's entry inside the lookups of a `rename`, so the mount moves it before the kernel's
only repetition. (a) It does that only for the path whose lookup has failed. (b) `KernelInode::entry` misses the mount's own renames, so the
lookup sees no change of the parent.

**Fix, not tried.** Move the entries of both paths, and update the entry at the reply to each `rename`.

**Tests.** `client/test_rename_of_two_moved_directories.py` and `client/test_rename_of_directory_moved_back.py`, as expected failures.
