# Opens of large files without commits

**Not in the product.** The commit "Cache immutable files in the kernel, and open large files without commits" has the code, and the next one reverts it.
It shares [what remains](cached-reads.md#what-remains) with the cached reads. In a debug build, 100 opens of files of 100 KiB cost 10 Raft entries instead of 198, and 950
reopened fields took 0.5 s instead of 4.5 s.

## Problem

A read-only open and its close cost two commits, unless the file had at most 64 KiB. A job that reopens a file for each field spent most of its time on them.

## Options

| Option | Result |
|---|---|
| Keep the handle for a second after `close` | Not built. It helps only the reopening of one file, and delays removals |
| Treat all files like small ones | Not built. One paused reader would block each open for writing in its directory, including those of a checkpoint |
| The client announces each large file by a query | Chosen. The leader keeps the announcement in memory, with the directory's read lease. Writers wait only for those clients |

The reads use the [tagged cache](cached-versions.md), and count only if the directory's lease still covers the same version afterwards. A client starts this only
after it has closed two files of the directory within 20 ms, so the long opens of a restart cost no further request. A new leader knows no announcements, and
waits for each holder of a retention lease, as for small files. The first version omitted that for a file that the reader had renamed, and failed 13 of 20 seeds. That lease still costs two commits per second.

**Tests.** The scenario `saves_beside_a_paused_announced_open` fails without `OpenAnnouncement`. `readers_beside_writers` checks the reads.
