# Saves of a shared file by each of 128 ranks

## Problem

The kernel holds the file's lock during `fsync`, as during a write. I expected the ranks to pass it in order, so that the first `fsync` saves all writes of the mount.
Instead a rank often takes the lock again before the next one has woken. With 128 ranks and two writes each, about 50 calls of `fsync` had something to save.
Each sent a commit and an announcement to the leader, and emptied the buffer, so that the next short write took three copies.

## Options

| Option | Outcome |
|---|---|
| Let the writes pass an `fsync` | Impossible. `fuse_fsync` takes the lock exclusively, whatever the flags of the open |
| One request for the commit and the announcement | Not built. It halves the requests, which still grow with the ranks |
| Learn the committed size from `WatchFile` | Rejected on paper. It needs no new method, but causes another invalidation |
| **No request for writes within the committed and announced size** | Chosen. The reply to an announcement has that size |
| No commit until the last close | Rejected. The reserved space of a file that stays open would never follow, so a commit is sent after 5 s |

Such a commit has nothing that a save needs. An eviction cuts the file only at the committed size, sets its modification time, and counts all of it as allocated. `stat`
asks the mount. No other mount has pages beside a `Range` lease, and each has a size that covers the write. Whoever reads the bytes first ends the lease, whose return commits the epoch.

Two smaller changes concern the same queue. The buffer that one rank's `fsync` has emptied no longer ends the coding of short writes. The scan of
[waiting writers](waiting-writers.md) includes the threads that have only opened the file.

## Measurements

Per mount, for 10 mounts with 128 ranks and 16 MiB each, in two runs of each build. Both have the [shared replies](shared-opens.md), where the times are.

| Count | Before | After | Change that causes it |
|---|---|---|---|
| Mutations | 54, 56 | 8, 10 | The delayed commit |
| Announcements | 48, 53 | 3, 4 | The same |
| Claim requests | 253, 254 | 149, 147 | The scan of openers |
| Coded bytes | 78, 61% | 95, 88% | The coding of short writes |
| Puts | 242, 196 | 496, 494 | The same |

On one machine, whose network is free, the three together gain no time: the further puts cost what the leader saves. They are meant for a cluster that its leader or its servers' links limit.

## Costs

- For up to 5 s after an `fsync`, its writes into reserved space count twice in `df`.
- A file under a quota gains nothing, because a write must count there at `fsync`. My first version overlooked that.
- After an eviction in that time, the modification time is that of the eviction. It was before, too.
- A mount with several descriptors of a shared file codes writes from 33 KiB once it has written 1 MiB, which adds a round trip to their `fsync`.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| The saves of a mount run one after another, each with a round of puts and a commit at a primary | 100 commits for 16 MiB, where files need 4 |
| A write that follows its rank's previous one at once is not seen waiting, and needs its own claim | 148 round trips for 256 writes; with 2 ranks, 50 for 48 |
| A mount has a piece of its own in each small variable | With 2 ranks, 120 to 190 puts and 16 to 33 commits, where files need 44 and 4. See [the options](short-coded-writes.md) |
