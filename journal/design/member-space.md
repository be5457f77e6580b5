# Full disks of the services' members

## Problem

With 64 MiB for each metadata member, creating files with 8,000-byte attributes ended with `ENOSPC` inside redb. The
members exited and could not restart. A deletion needs a log entry and copied pages, so nothing could be deleted.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| When to refuse | At `ENOSPC`: redb accepts no request after a failed write. When any member is full: one small disk would stop every job | Below a headroom, and only if no majority has space |
| Where to refuse | In the leader alone: the retry of a create that took effect would get `ENOSPC`, and so would `O_CREAT` of an existing file | In the state machine, through a variant of the log entry |
| Measuring | `statvfs` alone: redb defers unsynced pages, and its file keeps the pages of deleted rows | Within 1 GiB of the limit, every transaction syncs. A full member counts the pages in use, in a read transaction, for at most a fifth of the time |
| Deleted rows | Waiting for the next sweep, which starts after 256 MiB of changes | A full member sweeps at once if that fits. The regular threshold is at most 1/32 of the file system |
| Another program fills the disk | Releasing a reserve at a threshold: that program would take it | A failed write shrinks the reserve by 64 KiB and is repeated |

Purging the log early would free more, but a follower that lags would then need a snapshot, which takes twice the state's space.
But never purging early was wrong: after the deletions, new files grew the log to 34 of the 64 MiB, and in 3 of 40 runs the
member stayed full. Once deletions have made room, a member now purges every second while its space is short.

## Result

On the same disks, the 1,446th file got `ENOSPC`. All five members kept running, and deleting every file succeeded. The time
to count the pages of a large state was not measured.
