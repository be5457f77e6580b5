# The kernel's size and link count disagreed with the mount

Independent model testers found these bugs, except the false zeros, which a developer's stress test had shown.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `attribute_change_drops_mapped_stores` | `fchmod` discarded stores to a file that another mount was extending | The kernel adopts the size of a `SETATTR` reply. If that is lower *or higher* than its own, it discards the pages beyond the lower one | The reply has exactly the highest size that the kernel was given, and no size is sent until the reply has been applied |
| `mapping_faults_below_stat_size` | `SIGBUS` below the size that `fstat` had returned | A local write counted as known to the kernel before its reply was applied | `stat` sends each size that no notification has covered |
| `truncating_open_hides_saved_write` | `sendfile` saw an empty file after `O_TRUNC` had raced with a write | With `FUSE_ATOMIC_O_TRUNC`, the kernel sets its size to 0 twice after the open | The mount no longer requests that feature. The truncation is a `SETATTR`, as for `ftruncate` |
| `link_fails_for_existing_file` | `link` gave `ENOENT` | The kernel adopted the count after an `unlink`, and decremented it again at that call's reply | A reply with a lower count waits until the running removals are applied |
| `blocking_pool_deadlock` | More than 512 `stat` calls deadlocked the mount | Notifications that waited for a page filled the thread pool that its read needed | They have a pool without a limit |
| `moved_mount_sigbus` | `SIGBUS` once the mount had left its path | Lowering a size needs a descriptor, which the mount opened by that path | It first searches the reader's descriptors and mappings. It also remembers the sizes from before an open, so that a file that has not shrunk needs none |
| `unprivileged_mount_sigbus` | The same on a mount without root, while a call held the root directory's lock | The path needs that lock | The same |
| `false_zeros_beside_truncation` | `sendfile` returned zeros beside another mount's truncation | A `stat` or a read lowered the size before the invalidation, and the kernel cleared the rest of a page that was in a pipe | The mount drops that page first. Its own `statx` can no longer raise the size |
| `read_during_truncation_fails` | `EIO` and `SIGBUS` while a local `fallocate` waited for a paused mount | The kernel ignores sizes during that call, and the mount gave up after 1,000 attempts | It makes no attempt until the call has ended |

A first version of the first fix only raised the reply to the known size. It still lost 1 of 4,627 stores.
A semaphore for notifications would have let one stalled file block the invalidations of all others.

The third fix also removed a timeout: a save had waited at most 1 s for another mount's truncating open.

## Cost

`O_TRUNC` of an existing file takes four more requests to the metadata service. The first `stat` after a write that has
extended an open file sends a notification. I measured neither.
