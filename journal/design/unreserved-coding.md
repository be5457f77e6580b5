# Coding in a pool that fills

## Problem

From 60% in `df`, a checkpoint took 3 to 4 times as long, and wrote up to 4.1 bytes per byte. A holder refused puts at three
quarters full, and each coded byte counted as 4.25: its fragments, and the three copies that a failure or a drain would need.
Since a lost fragment is rebuilt on a spare, a failure needs only the lost bytes.

## Options

Only the last was built; the others were compared on paper.

| Option | Result |
|---|---|
| Only raise the limit of three quarters | A checkpoint of 3% fits up to about 93%. A pool of coded data still stops at 71%, and then converts while writes wait. It is kept for pools without spare domains |
| A flag in each descriptor says whether it has reserved | Exact for drains only if each accepted drain rewrites descriptors, and a new stored format |
| Reserve the smaller of the copies and the repair space | No pool loses capacity, but one that is full of replicated data still cannot repair two servers |
| The reservation is a fraction that each server applies to the sum of its descriptors (chosen) | No stored state. It is 1 without spare domains, 0 with them, and in between during a drain |

A member cannot refuse a record that has a version. Since a fraction guarantees nothing to one extent, each conversion in such a pool
holds its space on all members. The fraction therefore only decides which writes are admitted, and can follow heartbeats.

## Details

- The mode follows the active servers, up or down. By servers that are up, a reboot in a pool of 12 would triple the reservations.
- `remove --lost` can take the spare domains from a pool whose copies no longer fit. Reserving them would refuse every write and
  every repair while most of the disks are free, so such a server stays unreserved.
- A drain first reserved only the net growth, two thirds of the copies, because conversions release fragments. In a pool that clients
  then filled, it stalled in 3 of 3 seeds: the fraction is a mean, and one server had more of the affected extents. It now reserves
  the whole copies, so the replacement of one of 12 servers is refused from about 75% of coded data on.
- Age converts only while a quarter is available. Otherwise old checkpoints would take the space of the next one.
- `df` could have shown the disks' bytes. Its available space would then shrink without a write, as data ages.
- The repair reserve costs 19% of 12 servers and 2.7% of 300, also for replicated data.

## Figures

12 servers with 512 MiB and 20 MiB/s each, filled with replicated data, and a checkpoint of 64 MiB through two mounts. One run each.

| Used in `df` | Before, 1 MiB stripes | Now, 1 MiB stripes | Before, 4 MiB stripes | Now, 4 MiB stripes |
|---|---|---|---|---|
| 30% | 0.36 s; 1.25 bytes per byte | 0.40 s; 1.25 | 0.41 s; 1.26 | 0.41 s; 1.27 |
| 80% | 0.96 s; 3.00 | 0.35 s; 1.25 | 1.24 s; 3.00 | 0.41 s; 1.26 |
| 90% | 0.93 s; 3.00 | `ENOSPC` | `ENOSPC` | `ENOSPC` |
| Size in `df` | 1,920 MiB | 1,561 MiB | 1,920 MiB | 1,561 MiB |

## Still open

The goal at 90% is missed. At 80%, the fullest server was already 6 to 10 points above the mean, because the pool has few stripes, so
it probably reaches its repair reserve first. The reserve is needed only on average: a write could take a part of it on one server while
the pool has available space. That is not built.
