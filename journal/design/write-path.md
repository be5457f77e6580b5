# Write path: where a checkpoint's processor time goes

## Problem

On tmpfs the baseline wrote a file-per-process checkpoint at 2,600 to 2,700 MiB/s with 90% of 32 cores busy, at 10.6 CPU
s/GiB. The storage alone could take 6,000 MiB/s at three copies, so the processor was the limit.

Two kinds of machine appear below. "Quiet" is a 32-vCPU AMD EPYC (family 25) virtual machine with Linux 6.18 that ran
nothing else; its CPU figures are the whole machine's. "Loaded" is a 32-vCPU family 26 machine with Linux 7.3 and a load
average of 60 to 140 from other work; its CPU figures count only the servers and mounts, which ran at high priority.

## Roofline

A saved byte is copied 11 times on tmpfs, and 8 times with direct I/O.

| Step | Copies | CPU s/GiB, quiet machine |
|---|---|---|
| FUSE: kernel to fuser's buffer, then to ours | 2 | 0.7 (profile) |
| Three TCP hops | 6 | 3 x 1.1 (16 plain streams) |
| Three writes to new tmpfs pages | 3 | 3 x 1.0 to 1.6 (16 fio jobs; more with all cores busy) |
| Four CRC-32C passes | 0 | 0.6 (profile) |

That is 7.6 to 9.4 CPU s/GiB, or 3,500 to 4,300 MiB/s on 32 vCPUs. The baseline's profile agreed: 85% kernel; 32% in the
copy routines; 20% with interrupts off; no function of epochfs other than the checksum above 0.5%.

## What did nothing

Quiet machine, tmpfs, four 4 GiB checkpoints on two clusters for each row. MiB/s and CPU s/GiB.

| Change | MiB/s | CPU | Verdict |
|---|---|---|---|
| None | 2,614 to 2,624 | 10.6 to 10.8 | The machine's first cluster gave 1,039 and 1,126, on memory that the host had not mapped yet |
| Stripe size 1 MiB instead of 4 MiB | 2,636 to 2,806 | 10.3 to 10.5 | Within the noise. 4 MiB stays: a field of up to 4 MiB then touches at most two groups |
| Stripe size 16 MiB | 2,256 to 2,685 | 10.3 to 11.1 | No gain |
| 4 disk writers per server instead of 16 | 2,671 to 2,772 | 10.5 to 10.9 | No gain |
| Write window per server 4 MiB instead of 32 | 2,682 to 2,766 | 10.0 to 10.5 | Small gain |
| Write window 2 MiB | 2,630 to 2,803 | 9.6 to 10.0 | 9% less CPU. Rejected: it caps a client at 1 GB/s per server on a 2 ms network, and after zero-copy sends 4 MiB was slower than 32 |
| 2 worker threads per process | 1,909 to 2,503 | 9.6 to 10.2 | Slower |
| 1 worker thread | 1,596 to 1,910 | 7.7 to 8.2 | Slower. The lower CPU figure probably shows only that fewer hardware threads shared a core |
| One worker polls without sleeping | 2,521 to 2,777 | 10.4 to 10.8 | No gain, and none for small shared writes (132 to 170 MiB/s against 153 to 156), where I had expected one |
| Reno instead of BBR on loopback (loaded machine) | 2,435 to 2,713 against 2,455 to 2,770 | 6.9 to 8.2 against 6.6 to 8.1 | No gain, although BBR's pacing timers show in the profile |

## Zero-copy sends

I first took the 20% with interrupts off for thread wakeups. Call graphs showed the page allocator's zone lock: TCP
allocates pages for each write and frees them on another core (21% of all samples), and tmpfs waits for the same lock (5%).
`vmsplice` and `splice` hand the kernel references to our pages instead. `MSG_ZEROCOPY` was not tried, since the kernel
documents that it copies on loopback.

A microbenchmark nearly made me drop this. With only TCP streams running, it saved 4 to 10% of the CPU time on the loaded
machine and 12 to 18% on the quiet one, because nothing else competed for the lock. In the real system, on the loaded
machine, in three alternating runs:

| | MiB/s | CPU s/GiB |
|---|---|---|
| `writev` | 2,455, 2,604, 2,770 | 6.71, 6.61, 8.13 |
| `vmsplice` and `splice` | 2,679, 3,070, 3,207 | 5.83, 5.61, 5.66 |

The price is that a buffer must not change until the peer has read it. A reply to a request proves that for all earlier
requests of the connection, so the connection keeps the buffers until then. Replies have no such proof, and are still copied.
Closing a socket discards its queue. A peer on the same machine may still read a reused buffer after that, which the
payload's checksums detect. One pipe per thread is enough, because whatever the socket does not take is discarded from the
pipe and offered again.

## Direct against buffered disk I/O

Earlier measurements on this virtual disk had buffered writes with `fsync` more than twice as fast as `O_DIRECT`. The
cause was the buffers: a virtio request has at most 254 segments, and 1 MiB in small pages needs 256. Loaded machine,
16 writers, 1 MiB writes to new files, two runs:

| | MiB/s | CPU s/GiB |
|---|---|---|
| Buffered, `fsync` at the end | 2,221, 3,793 | 3.78, 0.88 |
| Direct, small pages | 1,668, 1,698 | 0.16, 0.17 |
| Direct, transparent huge pages | 6,043, 3,909 | 0.12, 0.11 |
| Direct, huge pages, 48 writers, `fdatasync` every 4 MiB | 5,054, 3,255 | 0.21, 0.29 |
| The same after `fallocate` | 4,078, 3,950 | 0.16, 0.24 |

The buffer pool therefore uses huge pages, and the store writes large payloads directly.

## Threads against io_uring

I measured the disk side with fio before building anything: direct 2 MiB writes from huge pages to 16 new files, loaded
machine, three alternating runs.

| | MiB/s | CPU s/GiB |
|---|---|---|
| 16 threads, `pwrite` | 2,549, 3,247, 2,765 | 0.09, 0.11, 0.11 |
| 1 thread, io_uring, depth 16 | 2,558, 2,957, 2,685 | 0.05, 0.05, 0.05 |
| 16 threads, io_uring, depth 4 | 2,601, 3,075, 3,177 | 0.07, 0.07, 0.07 |

The rates are equal. Built into the store, it gained nothing either: see `store.md`.

## Why tmpfs misses 85% of the storage's limit, and a third of the peers' CPU time

The targets are 6,170 MiB/s and 4.6 CPU s/GiB. The limit itself takes much of the machine: 16 writers fill tmpfs at 21,900
MiB/s and 0.68 CPU s/GiB, and 32 at 21,300 and 1.49. Two C programs without FUSE, checksums or a protocol bound the rest
(quiet machine, three runs):

| | MiB/s | CPU s/GiB |
|---|---|---|
| `benchmarks/plain_replication.c`: receive 256 KiB, forward it and write it on one thread | 5,352, 5,211, 5,231 | 5.1 |
| The same with `splice` and `tee`, so that no server ever sees the data | 6,141, 6,293, 6,826 | 4.1 to 4.4 |

Only the second meets the targets, and it cannot verify a checksum, so it was not built into the server. Our profile, in
percent of the samples on all 32 vCPUs: tmpfs writes 26 (16 of it page allocation), TCP sends with the loopback's
delivery 14, TCP receives 13, CRC-32C 5, FUSE in the kernel 7, fuser's copy 2, futexes 2, idle 14.

Each change by itself, quiet machine, three alternating runs. None is in the product.

| Change | MiB/s | CPU s/GiB |
|---|---|---|
| None | 3,475, 3,440, 3,712 | 8.35, 8.74, 7.87 |
| tmpfs writes on the receiving worker, while the data is in the cache | 3,432, 3,596, 3,759 | 7.97, 7.96, 7.56 |
| The client's checksum on the FUSE thread, for the same reason | 3,644, 3,531, 3,556 | 7.99, 8.25, 8.39 |
| `SO_RCVLOWAT` during a payload, for fewer wakeups | 3,592, 3,529, 3,720 | 8.00, 8.19, 8.03 |
| A 1 MiB pipe for zero-copy sends | 3,493, 3,601, 3,767 | 8.36, 8.24, 7.89 |
| One connection from a client to a server | 3,567, 3,509, 3,485 | 8.27, 8.42, 8.35 |
| CUBIC instead of BBR | 3,637, 3,506, 3,814 | 8.04, 8.19, 7.69 |
| The first four together, with 5 workers per server | 3,868, 3,836, 3,730 | 7.75, 7.85, 8.10 |

I had expected the cache to matter most. One earlier, single run of a similar combination gave 4,435 MiB/s; the repeated
runs show about 10%, and no single change above the noise. Writing on the worker also blocks it for a whole write.

A fork of fuser that reads each request into a pooled buffer, and hands it over without a copy, was measured on an idle
8-vCPU machine, with 12 verified 1 GiB checkpoints each. Its medians were 1,149 MiB/s and 6.92 CPU s/GiB, against 1,147 and
6.99; writing on the receiving worker gave 1,119 and 7.07 there. The fork was not committed, since it is a copy of the crate.

## Why the disk misses its targets

The first comparison (403 MiB/s, 0.65x) ran epochfs directly after 18 GiB of other writes. With a rotated order and equal
idle time it gives 713 to 916 MiB/s, against 642 to 888 for CephFS. Twice the best peer would exceed the disk's limit, so
the target is 85% of 1,389 MiB/s; we reach 59%.

- That limit is for overwrites. Direct writes to new files allow 1,169 MiB/s, and reusing segments gains 40% (`store.md`).
- Frequent syncs are not the cause: fio with 48 writers and 1 MiB writes reached 3,135 to 3,329 MiB/s with `fdatasync` after
  every second write, and 2,894 to 4,151 without.
- The store has no stall that recurs with volume. On another such machine, four consecutive 2 GiB checkpoints ran at 1,216,
  1,135, 1,160 and 1,238 MiB/s. They had no idle time before them, and fio did not run there.

The remaining 30% against new files is not explained; the processor is 84% idle, and the block layer was not traced.

## Connections between servers

With 3 servers and 60 mounts on separate machines, the records are two thirds of a server's input, but had 2 connections
against the clients' 60 or more. The network drifted, so only figures in one row are comparable. MiB/s:

| Connections per peer | Congestion control | epochfs | Plain TCP |
|---|---|---|---|
| 1 | CUBIC | 107, 114 | 148, 188 |
| 1, five minutes later | CUBIC | 82, 76 | 101 |
| 8 | CUBIC | 158, 152, 140 | Not run |
| 16 | CUBIC | 111, 120, 116 | 143, 117, 142 |
| 32 | CUBIC | 121, 127 | 123 |
| 1 (48 MiB per client) | BBR | 113 | 89, without two clients that timed out |
| 16 | BBR | 122, 128, 141 | 88, 96 (without one such client), 101 |

A server now spreads its groups over about 32 connections in all: 16 per peer with 3 servers, and one from 18 servers on.
With CUBIC that is 82% of plain TCP, below the target of 85%. The median client of plain TCP finishes in about half the
time of its slowest, so the ratio mostly compares recovery from packet loss. A network without loss was not available.

## Check of the headline figures

At d27d7e4, after the change to space admission, three more alternating runs on tmpfs gave, in MiB/s:

| Workload | epochfs | Best peer |
|---|---|---|
| File per process | 3,419; 3,469; 3,540 | CephFS 1,638; 1,753; 1,499 |
| Shared file, segments | 2,343; 2,326; 2,508 | MooseFS 464; 458; 445 |
| Shared file, 47,008 B records | 744; 738; 758 | GlusterFS 193; 242; 212 |
| Restart read | 6,640; 6,482; 6,378 | MooseFS 3,960; 4,646; 4,216 |

The second run had the least contention on the host, and the lowest checkpoint ratio: 1.98x.
