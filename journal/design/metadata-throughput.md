# Metadata throughput

## Problem

A checkpoint creates, writes and closes 768,000 files in 5 s, which leaves 6.5 µs per file for any one thread of the leader. A
mount sent four requests for each file. Each unlink woke every server, and each rank of a shared file had its own handle.

**The goal is not met.** The thread that applies the log takes 8 to 11 µs per file with two commits, and 16 with a mount's three.

## Method

`benchmarks/measure_namespace.py`, on tmpfs and a 32-core virtual machine whose load average was 100 to 1,600 from other work. Counts
are exact. CPU times are inflated and vary by a third, and wall times mean little. "Before" is `4caa10c`. The later
builds had no link-time optimization. Times are µs per file.

| Workload | Figure | Before | After |
|---|---|---|---|
| 200 library clients, 25,600 ranks, 100,000 files of 512 bytes; three runs | Busiest thread | 16.7, 13.3, 10.2 | 9.3, 8.4, 10.8 |
| | All threads of the leader | 55, 54, 49 | 47, 41, 42 |
| | Messages per file | 2 | 0.88, 0.69, 0.71 |
| 32 mounts, 480 ranks, 40,000 files; one run | Busiest thread; all threads | 33; 99 | 28; 103 |
| | Messages with mutations; lookups | 3.01; 1 | 1.32; 1 |
| 4 mounts remove 12,000 files from 12 servers; one run | Servers; leader | 3,261; 825 | 77; 479 |
| 500 clients, 32,000 ranks open, `flock` and close one file; one run | Log changes per rank; busiest thread | 4.03; 42 | 2.07; 15 |
| 3,000 clients, 768,000 ranks open and close one file; one run | Open; close | | 12.2 s; 2.7 s |

## Each change

| Change | Gain | Notes |
|---|---|---|
| Servers collect deletions | The servers' row above | The delay doubles from 0 to 1 s. At first a series ended only after 2 s without a deletion, so a benchmark's deletions were freed during its next checkpoint |
| The last million deletions stay in memory | Not measured | Each of 300 servers would decode the same rows |
| Batches of mutations | The message counts above. Through 32 mounts, no CPU time | The transport already merges the frames of a busy connection. The time of those request threads seems to be in wake-ups and the lookup |
| Rows in hash tables, a directory written once per entry, no compaction of small changes | Applying took 20.3 for two commits before, and 17.2 for three after; one run each, 200,000 files | Not measured separately. About half of the rest was cache misses |
| Prefetching one level of pointers for 64 changes | 18.0 to 16.1, of which 3.9 were then wake-ups; one run | |
| Two entries in flight under a high load | Not measured alone | |
| Request threads encode their replies, and the first has few connections | The first request thread: 6.9 to 7.1 before, at most 4.4 after | Measured together with the batches |
| `Unlink` returns the directory's time | Removing 400 listed files by path: 807 requests before, 410 to 418 after | Names that the mount has not listed still need their lookup, because a listing that overlaps an own removal is discarded |
| One handle per access mode | 0.02 log changes per rank with 256 ranks per client, instead of 2 | |
| Announcements and shared locks use indexes | Not measured alone | Each examined every holder, so a checkpoint's closes were quadratic |

## Options that were not built

| Option | Reason |
|---|---|
| Close the handle at `FLUSH`, and reopen it on later use | The kernel does not say that a flush is the last. Another mount could delete the file before the reopen |
| Keep a released handle for some milliseconds | Another mount's open would find a writer, and take the slow path for shared files. Releases instead wait only for the next message |
| One slot for a batch | Withdrawal and retries are per call. With 6,000 mounts most batches are short anyway |
| Ask the leader only about copies and late writes | It needs a hook in each path that stores data. A server instead remembers the IDs that the log will report, at 9 bytes each. The leader is asked once for each new file on each server |
| Huge pages for the heap | [Measured earlier](metadata-storage.md) at 7% |

## What remains

- Each rank's lookup costs the leader about 70 µs on this machine, and is nearly all of the 12.2 s above. Concurrent lookups of one
  name on a mount could share a query, and creates could share a message of lookups.
- At these rates the Raft thread's time is a fixed cost per entry, so its figure per file is no ceiling. That of the apply thread is. It should be measured on
  an idle machine before the namespace is partitioned.
- An announcement of unsaved growth, and an exclusive lock request, still examine all holders or all locks of the file.
