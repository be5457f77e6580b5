# Coding what a mount has, whatever its shape

## Problem

A mount owns only a part of each stripe of a shared file. Parts below 512 KiB had three copies, so 47,008-byte records on limited
disks reached 40% of the rate of one file per rank. Even one mount alone coded only 41% of them: it sent each window as soon as the
fastest rank had left it, and the kernel's inode lock lets one rank run far ahead.

## Options

| Option | Outcome |
|---|---|
| One set of fragments for several stripes, with a descriptor in each group | Not built. Only a group's primary releases a fragment, so this needs reference counts across groups, and a new rule for every fence, inventory and drain. Each record would still need its own commit |
| One descriptor for the stripes of one group | Rejected on paper. With 16,384 groups, a group recurs every 64 GiB |
| Strides in descriptors and indexes | Not built. With 6,000 mounts, consecutive ranks give one range per stripe, and round-robin ranks one record, so there is no stride to store |
| Lower the threshold, at 8+2 | Rejected on paper. One record takes ten fragments of 8 KiB, the same bytes as 3+2 |
| **A narrower code for a short write** | Chosen. Each descriptor already has its own width, so no format or server changes |
| **A window waits for the slowest rank** | Chosen. The client knows the last offset of each open file. One that was silent for 64 MiB does not count |

The width minimizes the stored bytes plus 8 KiB for each fragment. That constant is a guess, and was not tuned. Only a file with
a backlog of 1 MiB uses short codes, because a small file or a database needs the single round trip of three copies.

## Measurements

`benchmarks/measure_shapes.py`, 12 servers on tmpfs, one run each on a machine with a load of about 100. The limit of the disks decides
these rates. Cells are MiB/s and the coded share.

| 47,008-byte records | Before | After | One file per rank |
|---|---|---|---|
| 16 mounts, 30 MiB/s per disk, 16 ranks | 104, 0% | 239, 100% | 259 and 264 |
| The same with 64 ranks, round-robin | 104, 0% | 213, 98% | |
| The same, consecutive | 106, 0% | 208, 98% | |
| 4 mounts, 60 MiB/s per disk, 16 ranks, round-robin | 307, 55% | 432, 99% | 532 and 539 |
| The same, consecutive | 324, 60% | 463, 100% | |

No window of the 16-mount rows reaches 512 KiB, so their gain is that of the narrow codes alone. The wait for the slowest rank was
not measured alone.

## Costs

- In the 16-mount rows, the mounts' CPU time rose from about 6 to 9.5 s/GiB, and that of the servers fell from 18 to 26 to 16 to 20.
- Reading those records back became slower, because a holder read whole blocks of 64 KiB to verify them. The client verifies each
  record with the descriptor anyway, so a holder now returns a small part of a block unverified. Finer checksums would have needed
  a new stored format, and a cache of blocks depends on the ranks' timing.

| Restart read, MiB/s, one run | Three copies | Narrow codes | And unverified parts (debug build) | One file per rank |
|---|---|---|---|---|
| 16 mounts, 16 ranks | 328 | 188 | 320 | 339 |
| 64 ranks, round-robin | 335 | 209 | 305 | |
| 64 ranks, consecutive | 257 | 171 | 195 | |
| 4 mounts, round-robin (partly coded before) | 416 | 322 | 671 | 677 |
| 4 mounts, consecutive (the same) | 318 | 264 | 372 | |

Why the consecutive rows stay slow was not examined.

## What remains

Round-robin ranks on thousands of mounts still need one commit for each record. Only a layout in which one group orders many
stripes of one writer would remove that.
