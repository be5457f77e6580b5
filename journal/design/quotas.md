# Quotas and reservations

## Problem

One user's `dd` could fill the pool and fail the forecast's checkpoint. Counting is easy, because each size is committed. Limiting is not: a mount sends
data to the storage servers for hours without a commit, and 6,000 mounts write 8 TB per second, so a report each second would overshoot by 8 TB.

Unless a figure is given, the options were compared on paper, and only the chosen one was built.

## Counting

| Option | Result |
|---|---|
| Totals in each directory | Each commit would change all ancestors, also without any quota |
| Find the quota through the file's directories at each commit | A move of a directory changes the answer for files that the counters still have elsewhere, and files from before version 4 record no directory |
| Each inode names its quota | Chosen. The counters are a sum over the stored inodes. The one function that writes an inode subtracts the old row and adds the new one, so no operation can forget it |

A new quota and a moved directory both put a directory into a replicated queue, whose entries are then assigned in pages of 1,024. The first page is in the same
commit. Peers answer the move with `EXDEV`, which makes `mv` copy terabytes. The nesting of quotas is updated in the move's own commit: with the queue alone, two
moves could have made two quotas enclose each other.

## Limiting

| Option | Result |
|---|---|
| Clients report their usage periodically | The overshoot grows with the rate |
| A grant per file | A third commit for each of 768,000 files |
| Credit per mount, in the leader's memory | A new leader needs a grace period, and a mount that misses it is unbounded. A report and a commit can count the same bytes, which refuses writes early |
| Credit per mount, in the replicated state | Chosen. A commit turns credit into usage atomically. It starts at 1 GiB and doubles, so a mount's 40 GB need 7 commits |

A grant is at most the free space divided by the number of holders plus two. If a write does not fit beside the credits, their holders commit and release them.

- The client charges every byte, and the service recognizes an overwrite only when it would refuse it. An estimate in the client was wrong for shared files, whose
  reported sizes count holes as data.
- A release cannot wait for running writes without a limit: one may wait for the lease of a mount that waits for credit. It leaves them uncounted after 1 s, which is the
  only overshoot.
- The same recall tells a mount that an open file has come under a quota, so files without one cost no request.

## Reservations

They reuse the space that servers withhold for `fallocate`, as an even amount per group. A server asks whether a file may use it only when a write does not fit
otherwise. Credit ends at the end of a reservation, because a tree could otherwise use the reservations of others without a commit.
