# A replacement beside checkpoints

## Problem

Replacing one server in 15 made a checkpoint 1.09 times as long on 12 servers, and 2.7 times on 300. Three causes were known:

1. A write in flight kept its holders. One draining holder took the write's only spare, always a neighbour, and a second one
   made it three copies.
2. A conversion yielded at its primary and its holders, but not at the two other members.
3. A server with under 256 KiB of unsynced writes counted as idle. With small buffers, that is most servers at most times.

## Writes in flight

| Option | Result |
|---|---|
| Accept receipts from before the drain | Not built. A drain's reports could no longer settle a group, and each such write would be converted |
| Move the fragment to any server | Not built. The added servers idle, and the others get a fifteenth more |
| Move it to the servers whose share has grown (chosen) | One formula serves replacements, drains and failures. A fifth goes to any server, because the added ones start late |

A hash first selected the server. Its variance left single added servers writing for about a second after the others, so each
client now steps through the candidates by the golden ratio.

## Conversions

- Each member admits a record. The primary keeps no permit there, because waits for two members could form a cycle.
- The map leader reports a checkpoint while a quarter of the servers are busy. The first version ended there, and samples of
  the disks showed conversions on the stragglers, which decide the checkpoint's time. The report now includes that tail.
- Records start at 128 KiB and follow the latency. They first started at 1 MiB, which is 0.65 s of a disk in this benchmark.
- Conversions wait for all backfill. They also write to the added servers, which limit the drain, so little time is lost.

## Figures

The figures of an idle machine are in [scale](../../docs/operators/scale.md#replacements-failures-and-a-full-pool). These are from
`benchmarks/measure_replacement.py`, one run each, on a 32-core machine with a load of 200 to 400 from other work. Quiet checkpoints
varied by up to 20% there. The builds also differ in other changes, and no change was measured by itself. No byte was wrong.

| Servers, clients | Build | Checkpoints in the change, to the quiet one | Change |
|---|---|---|---|
| 48, library | Before | 1.79, 1.29, 1.21, 1.25, 1.03 | 55 s, 4.6 intervals |
| 48, 16 mounts with 4 MiB buffers | Final | 1.09, 1.07, 1.11, 1.10, 1.12 | 59 s, 4.9 intervals |
| 150, library | Hash, no tail, 1 MiB at first | 1.20, 1.38, 1.16, 1.28, 1.15 | 60 s, 5.0 intervals |
| 300, library | The same | 1.47, 1.32, 1.08, 1.56 | 51 s, 3.7 intervals |
| 300, library | Final | 1.22, 1.24, 1.37, 1.26 | 54 s, 3.9 intervals |

## The stall of over a second

On 300 idle servers, two of three runs then had a checkpoint of 1.45 and 1.54 times the quiet one. I had suspected activations, first
connections and queued records. `strace` of five servers showed another cost, the file in which each server saves the map:

| Writes to that file | Bytes | Time of a 1.6 MB/s disk |
|---|---|---|
| The proposals of the change | 152 KiB | 0.1 s |
| Their activations | 120 KiB | 0.08 s |
| A replacement of the full file, with its reservations | 1,520 KiB | 1 s |

All servers receive the same revisions, so all files are full at once, at a point of the change that depends on the pool's history. In the traced
run, that point was between two checkpoints, and the slowest one took 1.05x. The file is now replaced only outside a burst of writes.
The first two rows remain. They do not grow with the checkpoint, and take microseconds on real disks.

## Processor time, and the small drain

A profile of the change at 150 servers was flat, apart from 27% for context switches and wake-ups. Each of a primary's eight waiting
conversions, and each fetch that waited at a holder, had its own timer of 25 ms. They now expire together.

On 12 servers without limits, a drain took 3.9 s instead of 1.8 s. Its conversions waited for the backfill of all servers, although that
had only descriptors to copy, and ended only with its reports to the map service. A backfill without payload bytes now delays nothing.
That cause was found by reading. None of these three changes has been measured yet, and that the map file caused the two slow runs is an inference.

## Where the disks' time goes

To find the next limit, a temporary patch logged every transfer of the limited disks with its file. One run of each event, on a
machine with 32 cores and no other work, at `c66a8388`. Sizes are MB for all servers during the event's slowest checkpoint, and those of a quiet one follow in parentheses.

| Event | Slowest, to the quiet one | Fragments and copies | Journals | Map files |
|---|---|---|---|---|
| 20 of 300 servers are replaced | 1.34x | 1,575 (1,574) | 194 (51) | 152 (0) |
| The same, 32 mounts with 8 MiB buffers | 1.85x | 1,670 (1,575) | 401 (97) | 1 (0) |
| 1 of 150 is lost, repaired and returns; 16 such mounts | 1.84x | 792 (787) | 199 (32) | 214 (0) |
| A rack of 10 of 150 is killed | 2.55x | 1,585 (787) | 27 (27) | 209 (0) |
| That rack is paused, and resumes | 1.61x | 817 (787) | 82 (28) | 9 (0) |

I had expected conversions and repairs in these checkpoints. They read at most 75 MB, so the pacing works. There were three other causes.

1. **A rack fails with its spares.** A spare is one of the next two servers of the ring, which keeps the sets of holders few, and so is
   usually in the holder's rack. A killed process resets its connections at once, so both had failed before the map arrived, and about 70% of the
   data became three copies. A paused rack was not affected, because the map arrives before a put lags twice.

   | Option | Result |
   |---|---|
   | The first spare is in another rack | Not built. One server per ring would take the whole rack's fragments |
   | Wait for the map | Not built. It needs a timeout for the holder that only this client cannot reach |
   | Move the fragment as if the map showed the failure (chosen) | `rack_failure_during_coded_writes` replicates writes in 12 of 12 seeds without it, and in 0 of 30 with it |

   A pool with exactly ten racks has no unused one, and still replicates those writes.
2. **The journal's zeros.** Each server preallocated 1 MiB at a time, which stops a disk of 1.6 MB/s for 0.65 s. A write needs 13 servers,
   so small buffers were nearly always waiting for one of them. The step now shrinks while its write takes over 25 ms. This matters only for disks whose
   buffered writes block, as those of this benchmark do. A small fixed step was rejected: on a real file system, one sync in 28 would change the file's length.
3. **The map file.** Every server saves every changed row, and replaces the file after about one map's worth of them. That is 1.4 MB for each
   server when a rack fails, or a fifth of this checkpoint. It does not grow with the checkpoint, and is not changed.

## Puts with an old epoch

A holder stored such a put and refused it, and the client renewed the receipt. On 49 machines, the 30 epochs of one replacement refused 103,000 requests
for 48,000 puts. The refusal protected nothing: the primary compares each receipt with its own configuration, and the inventory's mark
covers a late put. The holder now returns a receipt with the put's epoch, and the model lets any put be late. A client learns of the epoch from its commit, from a
holder that is leaving, or from its poll after 250 ms. A receipt with the holder's epoch would also save the renewals in reconfigured groups, but a
commit could then be older than its receipts, which the model does not cover.

The refusals had also been the trigger of the scenario that detects a second encoding under one request ID. It then reset connections too.

This change was [reverted](../bugs/new-write-converted-by-old-request.md); the figures below include it.

## The result

The three changes were measured together, on another machine and not alternately. The first machine's host had withheld 13 to 37% as much time as the runs used,
and the second one's 1% or less, so a part of each difference is the machine. The fall from 2.55x is not: that checkpoint had written twice the bytes.

| Slowest checkpoint, to the quiet one | Before | After |
|---|---|---|
| Replacement, library clients | 1.34x | 1.32x |
| Replacement, mounts | 1.85x | 1.12x |
| A lost server, mounts | 1.84x | 1.20x |
| A killed rack | 2.55x; stall of 3.2 s | 1.28, 1.45, 1.22x; stalls under 0.9 s |
| A paused rack | 1.61x | Not measured |

What remains is in the checkpoint in which the event starts. In the replacement's first trace, its disks wrote 6% more fragments, for those that moved, and
97 MB of maps, which together add 12%. Its last second had under 15% of the disks busy, and activations took until 2.3 s after the event.
