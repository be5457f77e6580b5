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

The figures of an idle machine are in [scale](../../docs/operators/scale.md#replacing-20-of-300-servers). These are from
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
