# Read path

## Problem

The baseline's Zipf reads ran at 5,030 MiB/s, against about 8,400 for the peers, which serve hot fields from the page cache.
The mount uses direct I/O for coherence, so each read crosses FUSE, and its own cache held only 256 MiB of the 4 GiB.

## First changes

1. The kernel splits a 4 MiB `read` into 1 MiB requests, which looked like a stream, so a scattered field prefetched up to
   its own length again. The mount now reads the call's length from `/proc`, and prefetches exactly the rest of the call, in
   1 MiB requests that the group's members serve in parallel.
2. A mount's default cache is 1/32 of the memory, up to 4 GiB.
3. A server computed each block's CRC twice, to verify it and for the reply. The reply now reuses the stored one.

I measured them only together, and with the store's inline reads of cached data. On the quiet machine, Zipf reads went from
5,030 MiB/s and a p99 of 15.0 ms (one run) to 8,425 and 7.5 ms. The restart read on tmpfs did not change (6,223 to 6,282),
although I had expected the third change to gain 3%. On a loaded machine whose host unmaps free memory, the larger cache
first made things worse: half of the profile was the first touch of new huge pages.

That left scattered reads at 0.67 of the best peer, and Zipf reads during a checkpoint at 0.44, with a p99 of 101 ms.

## Confirmation, connections and threads

The workloads are those of `benchmarks/`, on tmpfs, on a quiet machine with 32 vCPUs. Each row is **one run** on a new
cluster, and adds to the row above. Repeated runs of one configuration differ by about 7%, and by more during a checkpoint.

| Change | Restart, MiB/s | Scattered, 1/s | Zipf, MiB/s | Zipf during a checkpoint, MiB/s | Its p99, ms |
|---|---|---|---|---|---|
| Before | 6,537 | 17,072 | 8,147 | 1,466 | 106 |
| No confirmation under a lease | 6,761 | 26,497 | 8,316 | 2,242 | 68 |
| The same on a second machine and a later commit, where a fetch starts on the FUSE thread | 7,328 | 26,305 | 9,190 | 3,067 | 48 |
| Connections for reads only | 6,814 | 26,034 | 8,976 | 3,284 | 41 |
| Read threads in the servers | 7,096 | 28,539 | 9,404 | 3,936 | 29 |
| Read threads in the mount | 7,070 | 23,366 | 9,176 | 3,688 | 23 |
| Tasks continue on the read thread that woke them | 6,965 | 28,108 | 8,245 | 4,152 | 22 |

The checkpoint beside the reads ran at 2,515 to 2,663 MiB/s in all rows.

- **Confirmation.** It was four of a read's six messages. [protocol.md](../../docs/developers/protocol.md#reads) has the conditions. Two
  were not in my first sketch: the metadata service truncates without recording an epoch, so the read names the file's
  generation; and the recovery of an evicted writer's size saves writes, so it now records its epoch. Without the lease's
  epoch, 2 of the simulator's first 39 seeds read stale data.
- **Threads.** A tokio worker that always has tasks polls its sockets only every 61 of them, and a write's task copies
  megabytes. A separate thread is woken by the kernel instead.
- **Cost.** A client that reads and writes has two connections to each server. At 6,000 clients that is about 100 MiB more
  per server.

Variants of the last row, one run each:

| Variant | Restart | Scattered | Zipf | During a checkpoint | Its p99 | Kept |
|---|---|---|---|---|---|---|
| Read-ahead of 4 MiB per stream, not 16, and fetches of 512 KiB | 7,547 | 28,895 | 10,133 | 4,085 | 22 | The window, when four or more streams share a client |
| One read connection per server, not up to four, and 8 read threads | 7,589 | 28,496 | 9,776 | 3,996 | 23 | The single connection |
| Fetches of 256 KiB | 7,077 | 28,803 | 9,374 | 3,991 | 23 | No |
| 16 FUSE threads, not 8 | 7,263 | 28,421 | 9,279 | 3,975 | 22 | No |
| The same, and read threads at nice -10 | 6,657 | 26,081 | 9,292 | 4,159 | 19 | No: the checkpoint lost 14% |
| `fs.fuse.max_pages_limit` of 1,025 | 6,842 | 25,623 | 9,300 | 3,956 | 24 | No |
| The page cache for read-only descriptors, without any coherence | 5,943 | 28,363 | 7,306 | 2,455 | 48 | No |

I had expected the page cache to double the Zipf reads. Each miss then costs another copy and new pages, and arrives in
requests of 128 KiB, which I did not tune. It would also need a way back to direct I/O when a writer arrives, which FUSE lacks.

## Replies by reference

A prototype that sent replies with `vmsplice`, and simply kept the last 100 buffers, raised the restart read from about
7,000 to 8,208 MiB/s in one run on the quiet machine, and the p99 of the Zipf reads from 7 to 10.6 ms. The commit "Send large
read replies by reference" is the complete design: the client sends a receipt, and a budget bounds what paused clients hold.

I could measure that commit only on a machine with a load average of 110. For 6 GiB of restart reads, in three alternating
runs, the servers took 5.2, 4.8 and 4.6 CPU s with it, and 3.9, 4.0 and 3.3 without. The two results disagree, so the next
commit removes it. It is the most likely way to the restart target, and needs three runs on a quiet machine.

## What limits reads now

| Workload | Profile of the whole machine |
|---|---|
| Restart read, 3.3 to 3.6 CPU s/GiB | Four copies (tmpfs, two for TCP, FUSE) 24%, wake-ups 11%, checksums 4%, the benchmark's comparison 4%, idle 23% |
| Zipf reads | 55 to 60% idle: each of the 16 processes waits for one thread at a time. With a data set of 256 MiB, so nearly only cache hits, the rate is 11,516 MiB/s and a read costs 0.9 ms of processor time: the copy, pinning and dirtying the caller's pages, the comparison, and two wake-ups per request. Twice the peers' rate is above that. The kernel sends the requests of a synchronous call one after another, so they cannot be copied in parallel |
| Zipf reads during a checkpoint | The write path's workers take 48%, the read threads 11%, and 17% is idle. MooseFS's checkpoint runs at a fifth of the rate, and leaves its reads the machine |
| Scattered reads | One process alone needs 300 µs per read, for four wake-ups of idle vCPUs. No function of ours is above 1% |

Busy polling did not speed up scattered reads (60 to 70 MiB/s against 60). One worker thread per process reached 41,163
reads/s without the confirmation, but lost a third of the checkpoint rate.
