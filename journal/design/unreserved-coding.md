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
- A requested conversion counts the servers that are down, so a restart cannot refuse it.

## Servers that are fuller than the mean

The first version gave `ENOSPC` at 90%: with 350 stripes on 12 servers, the fullest is about 15% above the mean, and reached its reserve.
Two losses need only the sum of the reserves, apart from the fragments for which a server is the only spare.

| Option | Result |
|---|---|
| Every server may use its reserve while the pool has space | Not built. Between two heartbeats, all servers could use it |
| Each reserve is one pool-wide part of the server's current free space | Not built. That part is stale in a pool that fills quickly, so writes overshoot |
| The leader assigns loans whose sum is 0 (chosen) | No write between two heartbeats changes the sum. No server borrows while all have a tenth available |

## Failures on the way

- With loans, the pool still gave `ENOSPC` at 90%. A quarter of `df` was 415 MiB of uncommitted fragments, from mounts that had not
  learned that coding was off. Only the wait for conversions had released such fragments. A holder now keeps no stale put while coding is
  off, and a full one offers all fragments in an inventory.
- Writes first waited 5 s for that inventory from their own shortage. Consecutive writes to several servers added those waits up. The
  wait now starts when the server becomes full.
- After `ENOSPC` with three copies, 1 to 5 of 240 groups stayed degraded in 3 of 3 seeds. A group that one member had refused needed a
  server with a margin, and the margin included the reserve. A repair may now use it, on each server that has not refused the group.
- A moved fragment reserved a twelfth of its extent's copies, which is too little when many servers drain. It now reserves its bytes.
- A changed schedule exposed an older bug: a hole punch got `ENOSPC` from a primary whose file system another program had just filled.

## Figures

12 servers with 512 MiB and 20 MiB/s each, filled with replicated data, and a verified checkpoint of 64 MiB through two mounts, with 4 MiB
stripes. One run each. The last column is a debug build on a loaded machine, so compare within a column.

| Used in `df` | Reserved copies | Repair reserve | With loans and the inventory |
|---|---|---|---|
| 30% | 0.41 s; 1.26 bytes per byte | 0.41 s; 1.27 | 0.58 s; 1.27 |
| 80% | 1.24 s; 3.00 | 0.41 s; 1.26 | 0.50 s; 1.26 |
| 90% | `ENOSPC` | `ENOSPC` | 0.51 s; 1.25 |
| 94% | | | 0.48 s; 1.25 |
| Size in `df` | 1,920 MiB | 1,561 MiB | 1,561 MiB |

## Still open

- After a repair, writes must leave a new reserve. Two failures thus stop the writes of 12 servers from about 83% in `df`, until a server is added.
- The reserve has 2% for uneven repairs. With three groups on each server, whole groups did not fit.
