# Metadata throughput

## Problem

A checkpoint creates, writes and closes 768,000 files in 5 s, which leaves 6.5 µs per file for any one thread of the leader. A
mount sent four requests for each file. Each unlink woke every server, and each rank of a shared file had its own handle.

**The goal for creates is not met.** Through 32 mounts, the leader's busiest thread takes 21 to 23 µs per file, and all threads 87 to 94.
That for opening one file is met: 2 s. [The second round](#second-round-lookups-releases-and-removals) has these figures.

## Method of the first round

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

## Second round: lookups, releases and removals

### Where the time went

One run each of `9903ebee` with `perf`, at a high priority on the loaded machine, in µs per file:

| Workload | Files per second | Leader's threads | Finding |
|---|---|---|---|
| 32 mounts, 4,096 ranks, 512 bytes | 12,000 | Request 25, 24, 16; Raft 20; apply 17.5 | The mounts took 1,089 and the servers 265, so 32 cores cannot saturate the leader. Each lookup was a message, a task and a timer |
| 200 library clients, 25,600 ranks, empty files, two commits | 77,000; 89,000 | Apply 10.8; 8.8. Each other one at most 2.6 | With large entries, applying is the only limit |

The apply thread's profile is flat, and mostly misses of the cache and first accesses to memory: 33% for storing rows, of which
half is the insertion into the hash tables; 24% for handles; about 14% for prefetching; 7% for decoding and for moving results.

### Result

An otherwise idle 32-core virtual machine, tmpfs, three alternating runs of release builds. Both sides have the same benchmark.
"Before" is `9d1eb6fc`. "After" lacks the last change of the next table. Times are µs per file.

| Workload | Figure | Before | After |
|---|---|---|---|
| 768,000 files of 512 bytes through 32 mounts, 4,096 ranks | Seconds | 69.3, 60.1, 57.1 | 52.1, 54.7, 54.1 |
| | Busiest thread | 26.8, 26.0, 25.4 | 21.3, 22.6, 23.3 |
| | All threads of the leader | 122, 113, 111 | 87, 92, 94 |
| | Apply thread | 14.4, 14.2, 13.1 | 13.9, 13.8, 14.3 |
| | Changes of the log; lookup messages | 3.01; 0.99 | 2.29; 0.45 |
| A mount's requests without data: 3,000 library clients, 384,000 ranks, 768,000 files | Seconds | 33.0, 36.0, 32.3 | 25.4, 26.1, 27.9 |
| | Raft thread | 27.4, 29.8, 26.9 | 22.5, 22.8, 24.4 |
| | All threads | 160, 158, 159 | 107, 109, 113 |
| The same with 200 clients and 25,600 ranks | Seconds | 24.6, 26.5, 25.0 | 24.8, 25.4, 26.1 |
| | Raft thread; log entries per file | 14.5, 15.6, 14.0; 0.07 | 22.7, 22.4, 22.4; 0.13 |
| 768,000 ranks of 3,000 library clients open one file | Seconds | 4.5, 4.4, 4.4 | 2.1, 1.9, 2.0 |
| | All threads | 50, 50, 46 | 8, 8, 10 |

The 12.2 s of the first round were partly the load, and partly the benchmark: one task started all ranks, so a client's lookups never overlapped.

`benchmarks/compare-namespace`, with 4 mounts and 16 ranks, in files per second. MooseFS has one master, which replicates nothing.

| Case | Before | After | MooseFS | Ratio of the medians |
|---|---|---|---|---|
| Create, easy | 8,952, 8,362, 9,076 | 9,408, 9,438, 9,683 | 14,322, 12,979, 14,449 | 0.66 |
| Delete, easy | 7,076, 6,324, 7,359 | 13,774, 13,158, 14,378 | 16,803, 16,565, 17,575 | 0.82 |
| Create, hard | 3,373, 3,080, 3,306 | 3,511, 3,322, 3,585 | 1,593, 1,790, 1,863 | 1.96 |
| Delete, hard | 3,026, 2,926, 3,088 | 3,419, 3,168, 3,477 | 6,297, 5,967, 6,407 | 0.54 |

The changes were built together. Their request counts separate them, and their times do not.

| Change | Gain | Notes |
|---|---|---|
| Beyond four lookups in flight, a client sends batches, which name each directory once | The open; 0.07 instead of 1 lookup message per file with 3,000 clients | A batch waits for no other client, or one paused writer would delay every lookup of the mount |
| Equal lookups that need a size share a query | Not measured: the benchmark's ranks write after all have opened | It is the leader's mechanism for size queries, now in `runtime` |
| A message's releases are one change, without a slot | 2.1 to 2.3 changes per file. Applying took 10.2 to 12.1 instead of 14.4 to 14.9 with 200 clients, but more of the smaller entries ran on the first request thread. No gain through mounts | |
| A prefetch's pages alternate with the client's removals | The easy delete, which now has 0.06 lookups per removal | A page that overlapped a removal got no lease |
| With `busy_poll`, FUSE threads poll between close removals as between creates | Not measured | The runs above have the default, which is off. The cause of the hard delete's 12% is unknown |
| A call's permission checks use the directory attributes that it has fetched | Not measured at scale | They expired after 10 ms. [With 6,000 mounts](time-profile.md), a create sent 5.7 such queries, some under the directory's lock |

### Wrong guesses

- I expected the library clients without data to saturate the leader. They reach 30,000 files per second with a mount's four requests,
  and the leader's busiest thread is then 65 to 70% busy with the fixed cost of 4,000 to 4,700 small entries per second, about 150 µs each.
  With 200 clients the cheaper requests made the entries smaller, and the Raft thread's figure worse.

### Options that were not built

| Option | Reason |
|---|---|
| Start an entry only every 4 ms | It would lower the Raft thread's figure through mounts and raise no ceiling, because entries already grow with the load. Jobs of a few hundred ranks would lose throughput |
| Commit and close in one change | The kernel does not say that a flush is the last, and `close` must not return before the commit |
| Keep the rows of slots and handles outside the cache, or maintain the cache on the store thread | At most a quarter of the apply thread by its profile, for a second path through the journal and the sweep |
| Commit a removal before the kernel locks its directory | The kernel has not yet permitted it. The hard delete therefore has one commit under each mount's lock |
| Partition the namespace | The apply thread's ceiling is about 70,000 files per second with a mount's requests, and 110,000 with two commits, by its time per file on these virtual machines. That is below the 154,000 of the target. A checkpoint is one directory, so this needs split directories and sessions in several groups |

## What remains

- The apply thread needs about half of its time per file, or the namespace needs partitions.
- A generator that saturates the leader with a mount's requests needs more than one machine.
- An announcement of unsaved growth, and an exclusive lock request, still examine all holders or all locks of the file.
