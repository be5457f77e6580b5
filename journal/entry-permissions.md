# Permission checks of removals and renames

## Problem

The kernel checks the sticky bit on the inode that it has looked up, and FUSE then sends only the name. Two users who
renamed their own files to one new name in a sticky directory, on two mounts, both succeeded in 93 of 100 rounds (ext4:
0). The write permission of a directory that changes its parent had the same race.

## Options

| Option | Result |
|---|---|
| Send the inode that the kernel checked, and fail with `ESTALE` if the entry differs | Not built. The request does not name that inode, and the kernel repeats a call only once, so a contended name would return `ESTALE` |
| Send only the user ID, as for NFS | Not built. It would refuse what the kernel rightly permits: `CAP_FOWNER` of another user, and a move through a supplementary group |
| Send the user ID, with groups and capabilities from `/proc` when they matter | Chosen. 0 of 100 rounds. User 0 reads nothing. Other users read `/proc` for a rename between directories, and after a refusal |

## What went wrong

- The first version refused the new owner's `unlink` after `fchown` of a file with unsaved writes, because the change of
  the owner was deferred to the next commit. A new owner is now committed at once. That should cost `tar` as root one
  more commit for each file of another owner; it was not measured.
- The race test's final `stat` failed once, on the mount that knew the directory's previous name. The kernel moves its
  cached entry only if it gets the rename mutex without waiting, and returns `ESTALE` otherwise: 24 of 60 calls during
  local renames between directories, and 0 of 60 without them. A `rename` of that directory holds the mutex itself, and
  failed every time. The mount now invalidates the former entry before it answers that call's lookup. It does not do so
  for other calls, where the kernel's move keeps working directories and mounts below the entry.
