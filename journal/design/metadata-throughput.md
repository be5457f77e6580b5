# Metadata throughput

## Problem

A checkpoint creates, writes and closes 768,000 files in 5 s, which leaves 6.5 µs per file for any one thread of the leader. A
mount sent four requests for each file. Each unlink woke every server, and each rank of a shared file had its own handle.

**The goal for creates is not met.** Through 32 mounts, the leader's busiest thread takes 21 to 23 µs per file, and all threads 87 to 94.
That for opening one file is met: 2 s. [The second round](#second-round-lookups-releases-and-removals) has these figures, and
[the third](#third-round-the-apply-thread-and-the-latency-of-one-file) the ceiling of one Raft group.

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

## Third round: the apply thread, and the latency of one file

The gain of this round is [with a slow leader](slow-leader.md). Nothing below was kept.

An otherwise idle 32-core virtual machine, tmpfs, three alternating runs of release builds. Its host withheld 24 and 48 CPU seconds in the first two
runs of "After", and 2 to 9 in the others. "Before" is `c66a8388`. "After" has the changes for a slow leader, and adjacent buckets. Times are µs per file.

| Workload | Figure | Before | After |
|---|---|---|---|
| 384,000 files of 512 bytes through 32 mounts, 4,096 ranks | Seconds | 26.0, 25.9, 27.5 | 27.8, 27.9, 25.5 |
| | Busiest thread, which serves requests | 23.3, 23.9, 24.7 | 24.6, 24.3, 24.0 |
| | Apply thread | 13.4, 13.3, 13.7 | 13.7, 13.6, 13.0 |
| | All threads of the leader | 92, 93, 97 | 92, 92, 88 |
| 512,000 empty files of 200 library clients, 25,600 ranks, two commits | Seconds | 3.92, 3.66, 4.22 | 3.91, 3.95, 3.46 |
| | Apply thread | 6.4, 6.1, 7.1 | 6.3, 6.5, 5.7 |

The measured ceiling of one Raft group is thus 130,000 to 148,000 files per second with the library's two commits. By the apply thread's
time, it is about 75,000 with a mount's three changes in small batches.

### The apply thread

A temporary program applied the creates, commits and releases of 3,000 sessions with 128 files each, on a loaded machine. A file took about 10 µs:
6 for the create, 2.5 for the commit and 1.5 for the release. The profile is flat: 21% for writing rows, 11% for reading them, and 8% for the kernel's page faults.

| Attempt | Result |
|---|---|
| A hash that gives runs of 8 consecutive IDs adjacent buckets ("Give consecutive IDs adjacent buckets in the metadata tables") | Medians of nine runs: 10.2 to 9.5 with 16 changes per message, and 12.9 on both sides with one. The cluster showed no gain, so a later commit removes it |
| Huge pages for the heap | 12.5 and 12.0 against 12.0 and 11.7 |
| An allocator that returns no memory | No gain in one run |

### Latency

One process that writes a file of 4 KiB waits for about eight FUSE requests, the commit of the create, a query for its `fstat`, three copies, and the
commit of the size. A trace shows no timer on that path, only threads that wake each other. I did not time those steps on an idle machine.
The members stop polling 0.5 ms after an event, so they sleep before each step of such a process.

The commit "Try switches for the latency of creates" has these variants, and the next one removes them. Cells are files per second, with 4 mounts and 16 ranks.
The easy case has 32,000 files and the hard one 8,000; MooseFS had 24,000, and the output of its easy case was lost.

| Variant | Create, easy | Delete, easy | Create, hard | Delete, hard | One process |
|---|---|---|---|---|---|
| Before | 9,116, 9,013, 8,592 | 13,061, 14,093, 12,593 | 3,176, 3,266, 3,163 | 3,352, 3,262, 3,085 | 290, 309, 228 |
| After | 8,375, 8,358, 8,951 | 12,851, 12,325, 13,515 | 3,165, 3,036, 3,348 | 3,017, 2,962, 3,299 | 249, 245, 304 |
| A thread that creates alone in its directory does not defer | 9,162, 8,943, 9,262 | 12,447, 12,504, 13,091 | 2,992, 3,104, 3,272 | 2,910, 3,144, 3,302 | 252, 245, 270 |
| That, and mounts with `busy_poll` | 10,431, 9,824, 10,557 | 14,393, 13,404, 14,591 | 3,396, 3,138, 3,596 | 3,360, 2,760, 3,589 | 286, 206, 287 |
| Members poll for 2 ms | 8,330, 8,083, 8,874 | 12,923, 12,011, 13,261 | 3,124, 2,650, 3,338 | 3,171, 3,121, 3,691 | 326, 297, 381 |
| Only two FUSE threads read requests, without polling | 8,401, 8,268, 8,483 | 12,665, 12,597, 13,108 | 3,084, 3,006, 3,139 | 2,906, 2,909, 3,226 | 225, 226, 309 |
| Two log entries in flight | 8,090, 8,546, 8,864 | 12,022, 12,055, 13,698 | 3,133, 2,813, 3,141 | 3,188, 2,774, 3,357 | 278, 191, 281 |
| No deferral, 2 ms and two FUSE threads together | 9,512, 7,953, 9,386 | 13,647, 11,132, 13,693 | 3,168, 3,088, 3,125 | 3,514, 3,317, 3,418 | 380, 292, 350 |
| MooseFS | | | 3,232, 3,330, 3,171 | 6,142, 6,577, 6,037 | |

None reaches the rates that MooseFS had in the easy case of the second round. Its hard create was 1.8 times as fast as then; I do not know why.
Polling for 2 ms gains a lone process 21 to 31%, and would occupy six cores of the members for it. Not deferring gains the easy create 3 to 9%.
Both would have changed the timing of many tests, which I could not run again. I had expected the cold caches of eight FUSE threads to matter, and they do not.

## What remains

- The apply thread needs about half of its time per file, or the namespace needs partitions.
- A generator that saturates the leader with a mount's requests needs more than one machine.
- An announcement of unsaved growth, and an exclusive lock request, still examine all holders or all locks of the file.
