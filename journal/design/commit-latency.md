# The latency of a metadata commit

## Problem

17,000 creates per second from 16 processes leave 940 µs for each, and the commit may take about 450 µs of that. It took
800 µs alone, and 950 µs with 16 concurrent creators. [raft.md](raft.md#latency-of-a-commit) has the earlier steps.

One commit woke six threads in turn: the leader's worker, its Raft thread, a follower's Raft thread, the leader's Raft
thread again, a thread of the blocking pool to apply the entry, and a worker to reply. The client's is a seventh. In this
virtual machine an idle core polls for 50 µs and then halts, and waking it took about 55 µs.

The CPU profile was flat. On the leader's Raft thread, with everything moved there, the kernel had 32%, tokio 12% and openraft's
own functions 7%. I therefore did not replace openraft.

## Method

Quiet 32-core virtual machine, tmpfs, `epochfs bench metadata --phase create`. Each figure is the median time of a create
and its close, which are **two** commits, in µs, from three alternating runs. "16" and "32" are concurrent creators on 4
library clients. CPU is that of all five members per create, with 16 creators.

## Where the work runs

The third round of this run had a busy host.

| Version | Alone | 16 | 32 | CPU, µs |
|---|---|---|---|---|
| Before | 1,715, 1,533, 1,703 | 1,914, 1,853, 2,002 | 2,079, 2,131, 2,458 | 491, 484, 523 |
| Proposing and applying on the Raft thread | 1,451, 1,288, 1,578 | 1,811, 1,710, 2,667 | 2,121, 1,932, 2,985 | 407, 386, 651 |
| That, and the thread polls | 885, 834, 1,025 | 1,369, 1,354, 1,681 | 1,548, 1,630, 2,251 | 577, 561, 696 |
| That, with the clients' connections too | 682, 720, 764 | 1,388, 1,442, 1,653 | 1,622, 1,688, 2,500 | 544, 560, 626 |

One thread for everything is fast alone and no better under load, where it makes eight socket writes of 10 to 20 µs per
entry. It would also let a flood of requests or a slow command delay heartbeats. Making a worker of tokio's shared runtime poll was
not built: another worker can hold the sockets, and each wake-up from outside still signals a sleeping one.

The choice is two kinds of threads. The Raft thread does only Raft. *Request threads* serve the connections, 16 each before
the next is used, and the first one proposes and applies small entries. Both kinds poll for 0.5 ms after an event that
follows another within 2 ms.

## Each change by itself

One build, with each change switched off in turn.

| Version | Alone | 16 | 32 | CPU, µs |
|---|---|---|---|---|
| All changes | 525, 504, 650 | 1,102, 1,220, 1,310 | 1,709, 1,724, 1,680 | 295, 316, 325 |
| Without polling | 1,271, 1,340, 1,425 | 2,270, 2,367, 2,337 | 2,781, 2,787, 2,769 | 239, 254, 247 |
| Applying on the blocking pool | 620, 716, 635 | 1,263, 1,529, 1,309 | 1,834, 2,003, 1,920 | 345, 424, 358 |
| A new commit index with every entry, instead of every 5 ms | 653, 749, 656 | 1,059, 1,236, 1,184 | 1,243, 1,506, 1,506 | 331, 375, 366 |
| Two small entries in flight instead of one | 519, 558, 525 | 1,238, 1,275, 1,237 | 1,682, 1,968, 1,748 | 327, 351, 331 |
| Two connections per request thread | 493, 560, 527 | 1,195, 1,298, 1,134 | 1,643, 1,989, 1,781 | 525, 523, 514 |
| **Without batches for the slower followers (chosen)** | 493, 597, 566 | 890, 1,031, 1,024 | 1,239, 1,370, 1,344 | 348, 390, 411 |

A commit needs two of four followers, so I sent the other two their entries only every 2 ms, and expected a gain from half
as many writes. It saved a fifth of the CPU time and was slower under load, also on disk (2,731 to 3,219 µs against 2,288
to 2,513, though that run also had eight entries in flight). The likely cause is that the two fastest of four answer sooner than a fixed pair. The commit "Commit small log entries without
waking threads" has that design, and the next one removes it.

One small entry in flight was the default for a while. With batches for no follower, it lost on a disk, so eight are in
flight again:

| Entries in flight | tmpfs, 16 | tmpfs, 32 | Disk, 16 | Disk, 32 |
|---|---|---|---|---|
| 1 | 989, 943, 927 | 1,234, 1,174, 1,254 | 3,341, 3,168, 3,156 | 3,305, 3,355, 3,315 |
| 8 (chosen) | 1,055, 1,015, 932 | 1,349, 1,414, 1,315 | 2,794, 2,479, 2,364 | 2,905, 2,740, 2,620 |

A commit among 16 creators thus takes 470 to 530 µs on tmpfs, which misses the 450 µs, and 1.2 to 1.4 ms on the disk.

Other steps were measured on 16 reserved cores of a busy machine:

| Change | Before | After |
|---|---|---|
| The leader sends an entry before it writes it to tmpfs; alone, two runs | 501, 531 | 475, 394 |
| The same; 16 | 863, 917 | 860, 827 |
| Followers confirm reads on their polling Raft thread; one lookup | 193, 179, 186 | 110, 104, 120 |
| A call to a known leader skips the search's state; client CPU seconds for 300,000 creates and lookups | 32.2, 27.2, 23.9 | 23.2, 22.9, 23.8 |

The last two were in one build. The log's journal grew from 256 KiB to 1 MiB, and the tasks that watch openraft's metrics now
run at most every 2 ms; neither was measured by itself.

## Two regressions

I had measured only creates. The request threads lowered 6,144 concurrent lookups from about 400,000 to 141,000, 142,000 and
154,000 per second. One task wakes all queries of a confirmed round, and waking a task on another single-threaded runtime
is a system call each time. A thread with 128 tasks now spawns further handlers on the workers: 396,000, 421,000 and 476,000.

After a burst of large entries, each pass of the longer journal removed 500 of them from the log. The slowest of 50,000
creates took 19, 28 and 25 ms, and with a limit on the removed bytes 15, 10 and 9 ms.

## Polling on a busy machine

The loop yields its core in each pass, and pauses for 50 ms if another thread then ran for 0.5 ms. A limit of 50 µs with a
proportional pause was not better. With the whole cluster on few cores, alone and with 16 creators:

| Cores | Chosen | Limit of 50 µs | `busy_poll = false` |
|---|---|---|---|
| 6, alone | 576, 548, 574 | 906, 922, 1,298 | 1,152, 902, 1,172 |
| 6, 16 | 1,506, 1,165, 1,303 | 1,500, 1,619, 1,958 | 2,064, 1,552, 1,952 |
| 2, alone | 1,513, 1,115, 1,208 | 1,282, 1,343, 1,584 | 1,320, 1,270, 1,937 |
| 2, 16 | 3,351, 2,748, 2,628 | 2,573, 2,522, 3,067 | 2,612, 2,623, 3,547 |

One earlier run on 2 cores had 2,644 with polling and 1,684 without. Five idle members use 3% of a core together, with or
without it. While commits are frequent, it occupies two cores of the leader and one of each follower.

## What remains

A trace of system calls shows about 200 µs for the fastest entries of eight changes: 14 for each write to a follower, 45 in
the follower, 55 from the second reply until openraft starts to apply, and 95 to apply. A request waits for half of the
previous entry as well. The rest is the client, whose next request came about 400 µs after a reply in that trace.

On disk, `fdatasync` of one page takes 141 to 313 µs, and `O_DIRECT` with `O_DSYNC` 115 to 129 µs in the same noisy test. It
was not built. Five members on one device wait for each other's flushes.
