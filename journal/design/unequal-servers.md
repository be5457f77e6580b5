# Small and full servers

## Problem

Every file is striped over all servers, so the first full one failed every checkpoint. One server with a tenth of the
capacity made the pool full at 9% of what `df` showed. Weights in proportion to capacity would fix that, but a server with
four times the space would then get four times the writes, and set the checkpoint's time.

## Design

| Mechanism | Covers |
|---|---|
| The planner limits each weight so that the data and some growth fit | Differences that are known in time |
| A full server is replaced in all groups, if the others can hold all data | A file system that another program fills at once |
| A write that does not fit waits while the pool has space, and the migration then does not yield | Writers that are faster than both |

The limited weights are not stored. They follow from the heartbeats, so they also work before the feature version is
raised. A plan stays while it suits any growth between a quarter and seven eighths of the possible one, so a checkpoint of
an eighth of the data that comes and goes causes no new plan.

Replacement needs the condition on the other servers. Without it, the servers of an evenly filled pool would be excluded in
turn, and their copies would take the remaining space.

## Measurements

Each is one run of a development build on tmpfs, on a busy machine. The mechanisms were not measured apart.

| Pool | Result |
|---|---|
| 5 × 640 MiB and 64 MiB | 816 MiB written without an error; `df` went from 1,020 to 201 MiB available |
| 6 × 256 MiB and 3 × 1 GiB, written without a pause until `ENOSPC` | 1,312 of 1,440 MiB; equal weights would hold 720. The migration moved 1,011 MiB, a quarter of the stored bytes |
| 12 × 256 MiB, overfilled by 48 ranks on 6 mounts | All had `ENOSPC` 4.7 s after the start, without a new epoch. The checkpoint directly after `rm` succeeded |
| 6 × 1 GiB, 83% full, one killed | Repair stopped after 410 of 800 MiB. `df` showed 136 MiB, and seven files of 16 MiB fitted |

The moved quarter is the price of equal weights at the start. The last 9% are lost because a few hundred stripes do not
spread evenly.

## Space for writes during repair

A fixed reserve of 10% would keep a restarted server in a pool that is 91% full from ever catching up. Half of the currently
available space shrinks with each copied byte, and ends at zero. The reserve is therefore half of the median server's
highest available space since the copying began, up to 10%. A new map leader [continues from it](../bugs/full-disks.md#each-map-election-halved-the-space-that-repair-leaves-for-writes).

## Noise in the usable bytes

When coded writes filled 12 equal servers, groups moved back and forth. In a nearly full pool, weights are proportional to
the usable bytes: the sum of the stored, fragment and available bytes. That sum had two errors.

| Error | Size on a server with 479 MiB | Correction |
|---|---|---|
| A conversion counts as a reservation and as a copy until it is durable, and the available bytes cannot fall below 0 | Up to +85 MiB | Heartbeats omit the reserved bytes that are not free |
| Compaction skips garbage of up to 1/32, whereas the planner tolerates 1/64 | Up to -15 MiB | A server within 5% of the median of the servers with its capacity counts as that median |

With 12 × 512 MiB, disks of 24 MiB/s and 240 ranks, filling the pool took 64 epochs before, and none afterwards (one run
each). The size in `df` varied from 1,862 to 2,105 MiB before, and from 1,862 to 1,919 MiB afterwards.

I had guessed that garbage was the only error, and that the plans delayed `ENOSPC`. They did not: the last rank had failed
after 37 s before, and after 38 s afterwards. From 8 s to 30 s the pool is not full. Writes wait for compaction and then for
conversions, and `df` shows the space that these free. All ranks had failed 6 s after that space was used. Without a limit on
the disks' bandwidth, this phase was too short to cause a plan.

## Wrong guesses

- The first plans filled a server to 100% at the planned growth. With the tolerance, a small server then became full before
  its weight was lowered again. Plans now leave 10%.
- I limited the store's capacity to the size of its file systems at the start. A server that started while the simulator
  had shrunk its disk then stayed full for ever. Only the reported capacity has that limit now.

## Missing disks

An empty disk must rejoin without an operator, so emptiness cannot mean that the disks are not mounted. The map service
compares the directories' mount points with those of the last start instead. For a server whose mount points it does not
know, it can only check that the new capacity holds what the server stored.
