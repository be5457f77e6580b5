# Access times

## Problem

Reads never changed `st_atime`, so a purge by `find -atime` selected input that was read daily.

## Options

| Option | Result |
|---|---|
| Set it in the commit of the open | Small files open without a commit, an open is no read, and a file can stay open for weeks |
| A mutation at the read that is due | A job's first `import` would wait for 860 commits on each of 6,000 nodes, each of which recalls a directory lease |
| Let the storage servers report reads | They see no cached read |
| Batches from the clients, filtered by the leader (chosen) | A read takes no request. 500 due files took at most two requests a second, and 3,000 further reads none |

The leader commits only the accesses that still change an inode, so of 6,000 equal batches only the first ones have a commit.

## A late report and `utimensat`

`tar --atime-preserve` and `cp -p` set a time right after their read, and the report arrives later.

| Rule | Result |
|---|---|
| Drop a report that is older than `st_ctime` | A file that is read and then written or renamed would never get an access time |
| Apply it only if the inode has the time that the reader saw | Restoring that same time is undone |
| Store when a call last set the time (chosen) | Exact, and one byte for an inode on which no call has |

## Leases

Directory leases cover the access times of their files. Without a recall, a purge on a mount that keeps its lease would
see old times. With a recall for each batch, a job that reads a directory of 500,000 files would list it again every
second. The recall therefore waits until the directory has had no new access time for 1.5 s, or for 10 minutes. No request waits for it.

## Limits of the kernel

- Loads from cached pages reach no file system. Each open file therefore counts as read once an hour.
- The kernel caches the target of a symbolic link, so only its first read counts.
- A reader does not learn that another mount has lowered the time of its open file. After 50 minutes it reports whatever it has cached.

The age of 12 hours, instead of the 24 of `relatime`, leaves room for these delays within the promised day.
