# Opens of large files without commits

**Not in the product.** The commit "Open unchanged large files without commits" has the code, and a revert follows it. It was built and tested before its last
rebase, which changed two lines of `fetch.rs`.

## Problem

A read-only open and its close cost two commits, unless the file has at most 64 KiB. A job that reopens a file for each field spends most of its time on them.

## Options

| Option | Result |
|---|---|
| Keep the handle for a second after `close` | Not built. It helps only the reopening of one file, and delays removals |
| Treat all files like small ones | Not built. One paused reader would block each open for writing in its directory, including those of a checkpoint |
| The client announces each large file by a query | Built. The leader keeps the announcement in memory, with the directory's read lease. Writers wait only for those clients |

The reads use the [tagged cache](cached-versions.md), and count only if the directory's lease still covers the same version afterwards. A client starts this only
after it has closed two files of the directory within 20 ms, so the long opens of a restart cost no further request. A new leader knows no announcements, and
waits for each holder of a retention lease, as for small files. The first version omitted that for a file that the reader had renamed, and failed 13 of 20 seeds.

| Debug builds on an overloaded machine, three alternating runs of `measure_reads.py` | Without | With |
|---|---|---|
| Raft entries for 100 opens of files of 100 KiB | 178 / 186 / 193 | 7 / 9 / 12 |
| Their time | 0.74 / 1.18 / 1.21 s | 0.23 / 0.29 / 0.42 s |
| 950 reopened fields | 6.1 / 9.4 / 9.9 s | 0.5 / 1.1 / 1.1 s |
| Bytes sent per byte of a cold field | 1.52 | 1.79 / 1.85 / 1.86 |

The retention lease still costs two commits per second. The last row is probably worse because each close forgets that the file is coded, so two reads fetch one block twice.

## Why it is reverted

No wrong answer was seen: its two mount cases passed 20 runs each, and its scenarios fail without `OpenAnnouncement` and `FileRetention`. But it lets a failed reader delay a forecast in new cases:

- A job that reads only large files now holds a retention lease. If its node dies, each open for writing of a *small* file in that directory waits for the eviction, and so
  does that of a large file which the job has already closed.
- After a change of the leader, the holder of any retention lease delays the opens for writing of large files too. A switch in the client would not prevent that, because the
  leader cannot tell which sessions use it.

Whether a client takes that lease depends on the duration of its opens, so a loaded machine hides these waits from the fault tests. Most of those were not run with it.

**What would remove both.** A second kind of retention lease in the replicated state, which covers only announced files. Writers of small files would ignore it, and a new
leader would make the writers of large files wait only for that kind.
