# Node IDs

## Problem

The kernel prepares a `rename` with two lookups under its directory locks, and FUSE does not say why it looks a name up.

| If another mount | The kernel | Seen as |
|---|---|---|
| Renames the source onto the target between the lookups | Finds one inode twice, and succeeds without a request | Three mounts claimed jobs by renaming them, and 600 of 2,000 were claimed twice |
| Moves the target directory away after its lookup | Marks it as deleted | It listed as empty while a file below it was open |
| Has moved a cached directory to another parent | Cannot move its entry, because the `rename` holds the mutex for that | `ESTALE`, every time |

Also, `open_by_handle_at` gave `ESTALE` once the kernel had dropped the inode.

## Options

**1. Refuse the second lookup with `ESTALE`** (releases up to `5a3ec60`). The kernel repeats a call only once, so each refinement met another race.

| Refinement | Result |
|---|---|
| Compare the two lookups of an inspected `rename` | 1 to 2% of contended calls got `ESTALE`. A repetition then got `ENOENT`, which makes the kernel send the request |
| Take the names for hard links if the source still exists | Wrong for a file that is renamed back. Comparing `st_ctime` too failed in 6 of 8 runs until both names were looked up again, and then refused hard links that were being written |
| For uninspected callers, refuse a second name within 10 s | 134 of 500 renames onto a cached name still succeeded twice |
| Probe the directory's lock with a lookup by the mount | Needs root, made those renames 30% slower, and failed 3 to 7% of the `unlink` calls of hard links until 16 more directories were probed |
| Wait 250 ms for a contended name to vanish | 0 to 4 `ESTALE` in 5,000 calls, instead of 90 |

**2. A permanent new node ID for each new name, unless the file is open.** A test server showed that the kernel then sends the request. Rejected by reasoning:

- A worker that opens a job and then renames it would succeed twice, which option 1 prevented for inspected callers.
- Two nodes of one file have separate pages and sizes, two nodes of a FIFO are two pipes, and every notification would need a translation.
- A process in a moved directory would never get its new path.

**3. A new generation.** The kernel then fails every call on the old inode with `EIO`.

**4. An entry invalidation as the proof that a lock was released.** It needs no root. It takes the lock only on some kernels if the entry is absent, which
another thread's lookup can cause at any time. Not tried.

**5. A secondary node ID for only those lookups that can be a target** (chosen). `fuse/src/kernel_nodes.rs` decides without a clock.

## Design

- A thread's lookup can be a target if its previous request was a lookup of another name with the same node. Only then is the caller inspected, and
  any call but a `rename` gets the inode's ID. Lookups under a lease therefore no longer read `/proc` for this.
- All threads outside the PID namespace have one ID, so each of their lookups is a source until a directory lock is known to have ended. The proof is free:
  the kernel creates a node only under that lock, so any request for a secondary node gives it, as does an `unlink`, `rmdir` or `rename`.
- A secondary node of a file answers `stat`. All else gets `ESTALE`, and the repetition has the proof. Pages and sizes thus exist only under the inode's ID.
- A secondary node of a directory serves everything, because a path can have many renamed components and only one repetition. If the caller is unknown,
  it stays the directory's node, because a `chdir` sends nothing that could be refused.
- Hard links must share a node. One query, `CheckLinks`, shows that the names are links at one time. No sequence of lookups can show that.
- fuser sends one number as the node ID and `st_ino`. A secondary node's attributes therefore have no lifetime, so `stat` always asks.
- A `rename` or `rmdir` names the directory that the kernel has found at its target, and the service refuses it if that has moved.
  The first version forgot that directory at the `GETATTR` of the kernel's permission check, and hid a directory in round 476 of the test.
- After a lookup has found a directory in another parent, the thread's next request makes the mount look the name up itself, which moves the entry.
  Waiting for a `GETATTR` of the parent did not work: the repetition's own lookup refreshes those attributes.
- A file handle holds the inode's ID, and the mount answers the lookups of `.` and `..` for it.

## What remains

- The kernel builds `getcwd` and `/proc/PID/fd` without a request, and the service does not know which mounts use a directory.
- An uninspected `open` gets `ESTALE` if other mounts rename a known file to its name twice during the call.

The tests are `test_rename_*.py`, `test_secondary_nodes.py`, `test_directory_moved_by_other_mount.py` and `test_file_handles.py` in `tests/regressions/client`.
