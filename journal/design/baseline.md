# The baseline, and the targets against it

The tag `baseline` is commit `122a1c8`, the first that ran the main job. It already had pooled huge-page buffers and raw
payloads beside TLS. All figures are from a quiet 32-vCPU machine; `docs/users/performance.md` has the method and the ranges.

| MiB/s unless stated | Baseline, tmpfs | `6d795e8`, tmpfs | Baseline, disk | `5b57ab8`, disk |
|---|---|---|---|---|
| File per process | 2,687 | 3,314 | 417 | 403 |
| File per process, CPU s/GiB | 10.6 | 8.57 | 11.1 | 6.28 |
| Shared file, segments | 810 | 2,264 | 154 | 193 |
| Shared file, 47,008 B records | 154 | 749 | 125 | 609 |
| Restart read | 6,223 | 6,282 | 2,338 | 3,312 |
| Zipf reads; p99 | 5,030; 15.0 ms (one run) | 8,425; 7.5 ms | | |
| Scattered 4 KiB reads per second | 16,948 (one run) | 17,362 | | |
| Untar, files per second | 71 (one run) | 168 | 54 (one run) | |

The gains by themselves are in `write-path.md`, `store.md`, `shared-writes.md`, `mount-round-trips.md` and `read-path.md`.

## Targets

| Target | On tmpfs | Why it is missed |
|---|---|---|
| File per process: 2x the best peer | Met, barely: 2.01x, and 1.92x for our worst run against CephFS's best | |
| Then 85% of the storage's limit | Missed: 45% | Processor-bound; see `write-path.md`. 85% would allow 5.3 CPU s/GiB, and plain TCP, FUSE and tmpfs alone measure 5.1 on half-idle cores |
| A third of the best peer's CPU time | Missed: 0.64 (disk: 0.56) | A third is 4.5 CPU s/GiB here, below that same 5.1 |
| Segments: 2x the best peer, 10x CephFS | Met: 3.8x, 12.7x | |
| Segments: 80% of file per process | Missed: 68% | Not isolated. The run lasts 0.9 s, including the acquisition of range leases |
| 47,008 B records: 2x the best peer, 10x CephFS | Met: 3.1x, 22x | With 16 mounts: not measured |
| Restart read: 2x | Missed: 1.46x | See `read-path.md` |
| Zipf reads: half the p99, 2x the throughput | p99 met (0.39); throughput missed (1.01x) | See `read-path.md` |
| Zipf reads during a checkpoint | Missed: 0.44x of MooseFS; ahead of the other two | The checkpoint keeps 89% of its rate and saturates the processor; reads have no priority |
| Small writes ahead of every peer | Met: 3.3x, 3.5x | |
| Scattered reads, untar ahead of every peer | Missed: 0.67x, 0.42x | See `read-path.md` and `mount-round-trips.md`. Each untarred file still takes five metadata requests |
| The library at least as fast as the mount | Met: 1.13x | |

## The disk comparison is not valid for writes

epochfs wrote 403 MiB/s and the peers up to 616, with segments anywhere from 127 to 1,110. I suspected a stall in the
store. Then fio alone fell from 4,700 to 400 MiB/s after 12 GiB of new data, and 400 / 3 is the 110 to 190 MiB/s at which
every system with a durable `fsync` wrote most of its segment runs. The 6 GiB roofline fits in the burst, and uses it up just
before epochfs runs. That explains the figures, but does not prove that the store has no stall. A valid comparison needs a disk
without a burst limit, or one that is idle long enough before each system; it was not repeated.

## Figures of earlier releases

These stood in the manual, and were not measured again. "epochfs" is release `75473a1`, or the commit that is named.

### Separate machines

Commit `179273f`, with defaults. Each server has 2 vCPUs. 60 clients with 1 vCPU and 16 ranks each write 2,880 MiB in the
[irregular pattern](../../docs/operators/scale.md#method), while the previous checkpoint is deleted. The network consists of tunnels that use the
machines' cores.

| Seconds | epochfs | 0.1.0 | CephFS 8+2 |
|---|---|---|---|
| Checkpoint, slowest client | 3.03 / **3.07** / 3.72 | 6.90 / **9.41** / 9.47 | 7.93 / **8.68** / 8.83 |
| Restart read | 1.65 / **1.93** / 1.94 | 1.46 / **1.52** / 1.87 | 9.53 and 10.02 |

The slowest client took 1.02 to 1.05 times as long as the median one. MooseFS did not finish within 60 s in another series.

### One machine

Commit `0426244`, with 4 mounts and 16 processes. Each run has a new cluster and two checkpoints of 2 GiB (1 GiB on the real
disk). The host was busy during the first run of each build, which gave the lowest tmpfs figures of 0.1.0.

```sh
benchmarks/measure-checkpoint --disk-mib-per-s 100 EXECUTABLE    # the default of 0.1.0 is --encryption off
benchmarks/measure-checkpoint --size-mib 1024 --state-directory /var/tmp/checkpoint EXECUTABLE
benchmarks/measure-checkpoint --encryption on EXECUTABLE         # tmpfs; or: off
```

| MiB/s, unless stated | epochfs | 0.1.0 | Ratio |
|---|---|---|---|
| **Disks limited to 100 MiB/s, defaults:** checkpoint | 865 / **931** / 941 | 325 / **336** / 337 | 2.8 |
| Restart read | 1,158 / **1,165** / 1,166 | 1,165 / **1,172** / 1,173 | 0.99 |
| The same directly after two servers are killed | 503 / **513** / 530 | 752 / **777** / 792 | 0.66 |
| **One real disk, defaults:** checkpoint | 1,202 / **1,373** / 1,526 | 711 / **859** / 949 | 1.6 |
| Bytes written to the disk per byte | 1.27 | 3.01 | 0.42 |
| Restart read | 1,944 / **2,706** / 2,858 | 2,742 / **2,766** / 3,006 | 0.98 |
| The same directly after two servers are killed | 730 / **1,470** / 1,705 | 2,106 / **2,134** / 2,318 | 0.69 |
| **tmpfs, both encrypted:** checkpoint | 3,343 / **3,491** / 3,853 | 577 / **1,905** / 2,252 | 1.8 |
| Its CPU seconds per GiB | 6.6 / **7.1** / 7.8 | 12.9 / **14.4** / 21.7 | 0.49 |
| Restart read | 4,452 / **4,592** / 5,277 | 1,366 / **4,429** / 4,717 | 1.04 |
| The same directly after two servers are killed | 1,920 / **2,059** / 2,215 | 1,201 / **4,557** / 4,841 | 0.45 |
| **tmpfs, neither encrypted:** checkpoint | 4,180 / **4,862** / 4,993 | 1,468 / **2,444** / 2,978 | 2.0 |
| Its CPU seconds per GiB | 5.1 / **5.3** / 5.9 | 9.2 / **10.3** / 12.0 | 0.52 |
| Restart read | 5,571 / **5,851** / 5,885 | 2,783 / **5,015** / 6,440 | 1.17 |

The later commit `41a0518` changed the read path. On limited disks, its three medians are 940, 1,175 and 508 MiB/s. Encrypted
on tmpfs, it writes 2,583 / **3,388** / 3,696 MiB/s, and reads 4,570 with all servers and 1,724 without two.

#### Peers on the real disk

The same workload, with one checkpoint per run. The peers alternated on a second machine of the same type, with about 4 s of
rest and on clusters that kept running. **The epochfs row comes from the table above, so the comparison is approximate.**

| MiB/s | Checkpoint | Restart read |
|---|---|---|
| epochfs | 1,202 / **1,373** / 1,526 | 1,944 / **2,706** / 2,858 |
| epochfs at `122a1c8`, the first version that ran the job | 897 / **980** / 1,090 | 1,260 / **2,019** / 2,069 |
| CephFS, 8+2 | 1,077 / **1,370** / 1,403 | 1,336 / **1,630** / 1,646 |
| CephFS, three copies | 743 / **859** / 871 | 1,484 / **1,861** / 1,992 |
| GlusterFS, 8+2 | 482 / **678** / 682 | 738 / **1,017** / 1,021 |
| GlusterFS, three copies | 179 / **637** / 664 | 2,008 / **2,083** / 2,392 |
| The disk alone, direct I/O | 576 / **3,814** / 3,894 | 4,276 / **4,339** / 4,752 |

All clusters of that series started at once, while CephFS filled 24 GiB on the same disk. MooseFS did not mount, and two
clusters of `41a0518` failed a warm-up of 256 MiB with a timeout of 15 s. Neither cause is known.

#### Metadata at a round trip of 2 ms

One process works three directories down, on 6 servers with a delayed loopback. Cells are the time per file divided by 2 ms,
so they include local work. The first three rows have 2,000 files (200 for 0.1.0), and the others 300 files of 4 KiB (80).
The cycle of [scale.md](../../docs/operators/scale.md) ran on the same machine meanwhile.

| Round trips per file | `0426244` | 0.1.0 | Goal (none is met) |
|---|---|---|---|
| `ls -l` | 0.15 / **0.17** / 0.18 | 3.9 / **4.1** / 7.8 | 0.05 |
| `du` | 0.05 / **0.07** / 0.08 | 3.7 / **3.9** / 4.8 | 0.05 |
| `find -size` | 0.07 / **0.08** / 0.08 | 3.6 / **3.7** / 5.0 | 0.05 |
| `tar -x` | 11.5 / **11.8** / 12.0 | 15.8 / **16.1** / 16.1 | 7 |
| Reading small files | 2.6 / **2.9** / 2.9 | 13.6 / **13.6** / 19.0 | 1.5 |
| Reading them again | 1.0 / **1.0** / 1.1 | 14.2 / **14.5** / 14.8 | 0.1 |

`rm -r` [waits for each removal](deferred-removals.md): removing 400 files takes 412 metadata requests, or one per file.
Its time at this delay has not been measured.

### Goals

Rows with a link come from development builds on a busy machine, or from few runs.

| What | Goal | Measured | Met |
|---|---|---|---|
| Checkpoint on separate machines | 2x 0.1.0 | 3.1x, although only epochfs encrypts | Yes |
| Checkpoint on a real disk | 2x 0.1.0 at equal encryption | 1.6x with defaults; equal encryption was not measured | No |
| The same against the best peer | 2x, or 85% of the disk's limit | About 1.0x, and 45% | No |
| CPU time per GiB | 0.6x 0.1.0 | 0.49x and 0.52x | Yes |
| Encrypted checkpoint on tmpfs | As fast as unencrypted 0.1.0 | 1.4x | Yes |
| Bytes written per byte | 1.3 | 1.27 | Yes |
| Restart read | No slower than 0.1.0 | Equal on one machine; 0.79x on separate ones | Partly |
| The same without two servers | 0.7x the healthy read | 0.38 to 0.54x, during the repair | No |
| [Eight disks per server](coded-writes.md) | 90% of their limit | 91 to 94% | Yes |
| [240 mounts on 12 servers](coded-writes.md) | 80% of plain TCP | 3.6 to 4.3 s against 1.6 to 2.8 s | No |
| [Checkpoint time beside another job](fair-sharing.md) | 1.5x | 1.46 to 1.50x; 2.1 to 3.1x with coding off | With coding |
| `rm -r` of 768,000 files | 120 s | Not measured at this size; 25 minutes at the 512 files per second above | No |

### Figures of release 0.1.0

These have not been measured again. They are medians with 6 servers on tmpfs, three copies and no encryption of file data.

| Work | Result | To the best of CephFS, MooseFS and GlusterFS |
|---|---|---|
| Shared file, one segment per process | 2,288 MiB/s | 4.2x |
| Shared file, interleaved 47,008-byte records | 719 MiB/s | 3.3x |
| Writes of 720 bytes; of 8 KiB | 85; 702 MiB/s | 3.2x; 3.8x |
| Sequential reads of 720 bytes; of 8 KiB | 93; 919 MiB/s | 0.03x; 0.19x (MooseFS) |
| Zipf reads; during a checkpoint | 8,679; 3,702 MiB/s | 1.0x; 0.65x |
| Scattered 4 KiB reads | 27,938 per second | 1.0x |
| Creates; untar | 10,637; 302 files per second | 1.7x; 0.73x |
| Checkpoint on ext4 after a deletion, without and with `storage.keep_free_segments` | 570 and 801 MiB/s | |
