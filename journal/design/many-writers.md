# Whole requests with 128 writers on one mount

## Problem

128 sequential writers need 512 MiB to fill a request each. The buffer has 256 MiB, so it cut their requests to 1 or 2 MiB, and
the servers got up to four times as many puts.

## Options

`benchmarks/measure_shapes.py --mounts 1 --case '--ranks 128 --size 24MiB'` on tmpfs, two alternating runs at a load of 100 to
250. Each row has its own series, so only the two figures of a cell are comparable. Whole requests have 410 KiB of data per put.

| Option | MiB/s, without and with it | Mount, CPU s/GiB | Servers, CPU s/GiB | KiB per put |
|---|---|---|---|---|
| A buffer of 1,400 MiB | 1,983 and 2,176; 1,378 and 1,570 | 1.53 and 1.66; 2.19 and 1.94 | 3.51 and 2.71; 2.38 and 2.30 | |
| **Turns, while 32 MiB are in flight** | 2,035 and 2,036; 2,047 and 2,441 | 1.36 and 1.27; 1.28 and 1.04 | 2.77 and 2.68; 2.64 and 2.25 | 225; 300 |
| Turns, while 8 MiB are in flight | The same; 2,219 and 2,267 | The same; 1.25 and 1.20 | The same; 2.57 and 2.36 | 225; 305 |

I expected the larger buffer to be the simple answer. It made the mount slower, presumably by the page faults of memory that the
pool does not keep.

With *turns*, a writer that has completed a request waits until fewer than 25 others are filling theirs. A plain limit would
throttle 128 slow producers to the rate of 25, so the wait ends as soon as the servers could lack work. The higher threshold is the
safer one for servers with a long latency. A file's first request has no turn, which is why a run of 24 MiB stays below 410 KiB.

A priority for continuing writers in the buffer's queue was rejected on paper: with 8 KiB writes, all 128 still start a request
before one completes. Shared files take no turns, because a waiting write holds the kernel's inode lock.

## One pass for parity and checksums: slower

The client computes a write's checksums, and then reads the same 4 MiB again for the parity. Commit `ba2d1aae` computed both per column
of 64 KiB. I had taken the gain for granted, and measured it alone only after a whole checkpoint had become slower. It was then removed.

| CPU s/GiB at 8+2, on one thread, from memory; two runs | Two passes | One pass |
|---|---|---|
| Aligned chunks of 1 MiB | 0.126, 0.127 | 0.171, 0.232 |
| The same at an unaligned offset | 0.147, 0.152 | 0.205, 0.226 |
| Chunks of 47,008 bytes | 0.152, 0.141 | 0.243, 0.212 |

The likely reason is that the checksum's single stream loads the cache faster than the parity's eight.

The copy out of fuser's buffer, 7% of the samples, stays. fuser lends that buffer, and has no way to dispatch a request that another
reader has received.
