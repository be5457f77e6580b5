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
