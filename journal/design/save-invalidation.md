# Invalidating other mounts' kernels at a save

## Problem

Mappings and `sendfile` use the kernel's pages, and they, AIO and io_uring end at its size of the file. The mount dropped
pages after 50 ms and polled sizes every 1 or 10 s. On Linux 7.3, directly after another mount's `fsync`:

| Read | Stale before | Stale now |
|---|---|---|
| Mapping, after an overwrite | 193 of 200 | 0 |
| `sendfile`, after an overwrite | 194 of 200 | 0 |
| AIO, after an append | 200 of 200 | 0 |

Polling also cost 2.5 cores for 8,000 idle shared files. They now use 0.15 cores, against 0.16 for unshared ones.

## Options

| Option | Outcome |
|---|---|
| Notify every other holder at each save | Not built. N closes cost N²/2 notifications |
| Share rounds among concurrent saves | Kept, per client. Alone, it does nothing for closes in sequence |
| Let the commit's reply wait | Not built. The client holds its lease lock during a commit. The other mount's invalidation waits for a page read, which can wait for a lease change that needs that lease lock. The announcement is a request of its own |
| Raise the kernel's size far beyond the end, so that every call asks | Not built. It would need one notification per mount in any order of writes, but the kernel takes the offset of an append from that size |
| A watch of the data that fires once, and exact sizes | Chosen |

The committed size alone would still notify everyone at each close in ascending order. Confirmations therefore report each
client's own end. A size query would find the same, but waits for a stopped writer until its eviction. Unsaved shared writes
are left out: their loss lowers the size within the same contents, and the leader would then skip a needed notification.

Notifications for 16 mounts with 2 MiB each, in three runs:

| Order | Notifications |
|---|---|
| All write and close at once | 25, 32, 39 |
| All write, and then close in ascending order | 29, 29, 29 |
| Each writes and closes before the next one writes, in ascending order | 120, 120, 120 |

The last order is quadratic unless the size is set first. Each close saves a size that did not exist before, and any other
kernel may read at its old one without a request. Write-only descriptors are not exempt, because the kernel's size is also
the offset of an `RWF_APPEND` write that the mount cannot recognize.

The first version let a save return after 1.4 s without a confirmation. [That broke a promise](../bugs/kernel-pages.md#a-timeout-counted-as-the-confirmation-of-a-save).

## The test that failed on Linux 7.3

`sendfile_that_starts_before_the_old_end_reaches_the_new_one` does not save its write. I guessed that the mount answered the page
read before it had raised the size. `strace` showed the opposite order, and the call still ended at the old size, so this
kernel limits the call before its first request. Only the writer can act early enough.

Announcing every extending write would add a round trip to the leader and to the readers to each. The first write of a series
waits for its announcement; the others share one per second. That also keeps a reader's io_uring following a file that is never
saved, as polling did.

## Races in the mount

Polling had corrected each of these within seconds. I found them by reading, and did not measure how often they occur.

| Race | Fix |
|---|---|
| The kernel adopts the size of a `SETATTR`, `LINK` or `CREATE` reply whenever its caller wakes | The reply gets the announced size, and an invalidation waits until `/proc/TID/stat` shows that the caller has run, or 100 ms if it shows nothing |
| A page whose read waits for a server blocks the invalidation of all later pages beyond the timeout | After 250 ms the mount invalidates from the end of each running read, and repeats those reads |
| The leader changes before a stopped mount has its notification | A mount invalidates its shared files when it sees a new leader |
| Lowering a size needs a descriptor, which needed root or the caller's `/proc` entry | The mount looks up an unlisted alias in its root directory. Without any descriptor, the read fails |
| The kernel sets the size to 0 after the reply to an `O_TRUNC` open, although another mount has saved data since the truncation | Raising it again afterwards was not enough: a `sendfile` was short in round 36 of a test. The kernel also sets it to 0 after the query of `security.capability` that follows. A save now waits for that reply, for at most 1 s because the open can wait for another such open. My first version still failed: the truncation's announcement waited for its own mount's notification. [`O_TRUNC` is now an ordinary truncation](../bugs/kernel-pages.md#the-kernels-size-and-link-count-disagreed-with-the-mount) |
