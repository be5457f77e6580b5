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
