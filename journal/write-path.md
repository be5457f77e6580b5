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

The rates are equal, and io_uring would save 0.06 CPU s/GiB per copy. That does not pay for a second disk interface that the
simulator would have to imitate, so it was not built into the store.

## Left undone

- fuser lends its request buffer only during the callback, so the mount copies each byte once more than necessary: 1 to 3%
  of the profile. Removing it needs a fork of fuser.
- A third of the remaining time on tmpfs is the kernel's allocation of 4 KiB tmpfs pages. A real server has no such cost.

## Check of the headline figures

At d27d7e4, after the change to space admission, three more alternating runs on tmpfs gave, in MiB/s:

| Workload | epochfs | Best peer |
|---|---|---|
| File per process | 3,419; 3,469; 3,540 | CephFS 1,638; 1,753; 1,499 |
| Shared file, segments | 2,343; 2,326; 2,508 | MooseFS 464; 458; 445 |
| Shared file, 47,008 B records | 744; 738; 758 | GlusterFS 193; 242; 212 |
| Restart read | 6,640; 6,482; 6,378 | MooseFS 3,960; 4,646; 4,216 |

The second run had the least contention on the host, and the lowest checkpoint ratio: 1.98x.
