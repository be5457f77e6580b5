# Two sessions shared a kernel inode

Independent model testers found four bugs of descriptors that were open at an eviction, and one of a revoked mount.

| Test | How it showed |
|---|---|
| `fsync_on_evicted_descriptor` | `fsync` on an old descriptor succeeded without saving the new session's writes |
| `evicted_mapping_still_writes` | An old mapping changed the file through a new descriptor, and its `msync` saved nothing |
| `evicted_descriptor_reads_stale_pages` | An old mapping returned the pages that a new descriptor had read, after later saves |
| `lock_outlives_process_after_eviction` | The close of an old descriptor consumed the record of a new lock |
| `revoked_mount_hangs` | Reads waited for a renewal that a revoked credential can never get |

## Cause

The kernel has one inode and one page cache for all descriptors of a file, and the mount had one `OpenInode`.
The renewal loop retried the permanent error `Revoked`.

## Fix

When a session ends, the mount drops the pages of its open files, and raises their kernel sizes so far that every read
sends a request and fails. It then increments their FUSE generations. The next lookup makes the kernel create another inode,
and fail the calls on the old one. An open that reaches the old inode gets `ESTALE`, after which the kernel repeats it.
A client confirms an operator's eviction only after that. `Revoked` ends the session.

Forwarding `fsync` to the new session would have saved an evicted lock holder's stores over the next holder's data.

## Cost

`fstat`, `fsync` and `close` of an old descriptor give `EIO` once its file has been looked up again, and it cannot be
reopened through `/proc/self/fd`. The mount keeps a small entry for each such file until it ends. I tested only Linux 7.3.
