# Reads of coded extents

## Problem

A coded read needs a descriptor from a member before it can ask the holders, and decoding one fragment reads k of them.
All figures are from one heavily loaded machine with 12 servers and 4 mounts, without encryption.

## Descriptors

A reply says only that an extent is the newest within the range that was read, so its descriptor cannot serve other ranges.
After a file's first coded read, the client therefore asks for the selection of a whole 4 MiB window, without a payload, and
caches it like data. Its gain was not measured alone. The first version forgot to discard the entry when the client's own
write finished; the comparison with the model found that.

| Restart read on tmpfs | Coded | Replicated |
|---|---|---|
| First read against the previous release (MiB/s) | 1,414, 1,186 | 2,099, 1,575 |
| The same, CPU seconds per GiB | 3.1, 3.5 | 2.4, 2.7 |
| Two servers killed, during their repair (MiB/s) | 879, 765 | 1,730, 1,467 |
| Repeated reads in one cluster (MiB/s) | 849, 1,417, 1,494, 1,868 | 1,291, 1,300, 1,793, 1,878 |

The repeated reads took 12 to 21% more CPU time. Their profile shows no further copy or checksum; there are twice as many
requests, because a fragment has at most 512 KiB. Skewed reads (`epochfs bench read`, 3 s) made 12,089 and 11,350 calls,
against 12,297 and 12,424.

## Slow holders

The first rule let one read at a time decode after 250 ms. I expected that to be negligible, but with disks limited to
20 MiB/s every read is that slow: servers returned 1.25 bytes per byte, and 512 MiB took 2.7 to 2.9 s. With a delay that adds
four times the mean latency, it is 1.00 and 2.3 to 2.4 s.

## Reads without two holders

The restart read directly after two servers were killed took three times the CPU time of a healthy one. I took that for read
amplification, but most of it is the repair. The figures are from a development build with encryption, on tmpfs, with 16
ranks of 64 MiB (16 MiB directly after the kill). There were two runs of each. The throughput varied too much to compare.

| Phase | Bytes returned per byte | Mounts, CPU s/GiB | Servers, CPU s/GiB |
|---|---|---|---|
| Replicated, healthy | 1.00, 1.00 | 1.5, 1.3 | 1.8, 1.5 |
| Coded, healthy | 1.00, 1.00 | 1.7, 1.7 | 1.7, 2.0 |
| Coded, directly after the kill, during the repair | 1.19, 1.16 | 2.0, 2.2 | 17.5, 23.0 |
| Coded, 8 s later, with no repair running | 1.03, 1.03 | 1.6, 1.5 | 1.8, 1.7 |

The amplification was at the start of the streams. A client fetched whole extents only after one of its reads had needed
parity, and in a restart all streams start before that. Now it also does so while its map has a server that is down.

| 32 ranks on 8 mounts, 8 s after the kill | Before | After |
|---|---|---|
| 4 MiB per rank on tmpfs, bytes returned per byte | 1.18, 1.17 | 1.00 |
| 8 MiB per rank on disks of 20 MiB/s, bytes returned per byte | 1.19 | 1.07 |
| The same, throughput relative to the healthy read | 0.66 | 0.65 |

The throughput on limited disks did not improve in this one run of each, during which the repair was still running. I did
not find the source of the remaining 7%.
