# The restart read of a shared file

## Problem

Slabs were read back at 31% of the rate of one file per rank on tmpfs, and at 75% on limited disks. The servers sent 1.20 bytes per byte, and
both sides used twice the CPU time. The profile was flat: it showed many small requests. Records of consecutive ranks needed 1.68 bytes per byte.

| Cause | Change |
|---|---|
| The cache widened each coded read to [whole blocks](cached-versions.md#blocks-that-ranks-share). The rest of a slab's blocks belongs to other mounts' extents, so a read of 37 KiB needed about three descriptors and their fragments. A hole there cost another round trip | A read is widened only within the coded ranges of its two ends. Without cached descriptors it is exact |
| Prefetched records were widened only if the inode had several handles. Since all files of a mount share one handle, that was never the case | It counts the files. The margins are those of the previous record, because the descriptors of later ones are unknown |
| A slab of 4 MiB was fetched in parts of 1 MiB, whose boundaries lie inside fragments | A coded read without read-ahead has one fetch for each stripe |

Waiting for the descriptors before the cache entries are created would widen the first read of each stripe too. I did not build that, because it would delay the read-ahead.

## Measurements

One binary with temporary switches, on an idle machine with 32 vCPUs: 12 servers, 4 mounts, 16 ranks. Cells are MiB/s, as minimum / median / maximum of three alternating runs.

| Restart read | Before | After | One file per rank |
|---|---|---|---|
| tmpfs: slabs | 1,683 / 1,801 / 1,855 | 2,366 / 2,526 / 2,567 | 5,719 |
| The same, by 12 ranks | 1,592 / 1,711 / 1,801 | 2,151 / 2,167 / 2,223 | |
| Disks of 60 MiB/s: slabs | 511 / 517 / 517 | 614 / 621 / 623 | 686 |
| The same, by 12 ranks | 503 / 505 / 505 | 541 / 548 / 558 | |
| Records of consecutive ranks | 345 / 352 / 357 | 657 / 659 / 659 | |

The first change has the whole gain of the slabs on tmpfs: in an earlier series, they reached 2,354 to 2,557 with it alone, and 2,423 to 2,562 with the third too.
The third was not measured alone on limited disks. One file per rank did not change.

## Wrong guess

A read that has waited is answered by one of the threads that receive all data, of which these mounts have two. I expected its copy of 4 MiB to delay the other reads,
and sent replies of over 1 MiB from other threads. That gave 2,366 to 2,567 MiB/s, against 2,413 to 2,533 without it, and 2,504 to 2,682 with a limit of 256 KiB. It is reverted.

## What remains

- Nothing predicts a rank's next slab, so each read waits for its holders, and the first one of a stripe for a member too. One file per rank has read-ahead.
- A descriptor's other ranges probably belong to the same mount's ranks, and could be prefetched. In a large job, no stripe has two variables, so I did not build that.
- With another rank count, both ends of a slab lie inside checksummed ranges, which two mounts then read.
