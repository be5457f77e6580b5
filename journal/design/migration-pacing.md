# Migration pacing, and the queue of client writes

## Problem

The first pacer stopped backfill for 50 ms after each client write arrived, and otherwise kept 16 fetches of 1 MiB in
flight. `epochfs bench cycle` showed that this was not enough. All figures are from one 8-vCPU machine with 15 servers and
300 clients; they are medians of few runs, and differ by about 5% between machines.

| 40 MB/s per server | Quiet checkpoint | Interrupted | Next | Quiet stall | Read p99, quiet and during |
|---|---|---|---|---|---|
| First pacer | 2.39 s | 5.2, 5.9 s | 3.1 s | 1.2 to 1.7 s | 11 and 259 ms |

There were three separate causes.

1. Under backpressure, writes arrive in bursts, so "50 ms without an arrival" was true in mid-checkpoint.
2. 16 MiB in flight is 0.4 s of such a disk. A read waited behind all of it.
3. A primary ordered every write that fitted in its buffers. A configuration change must copy and sync what is ordered,
   so it took 2 to 4 s, and each of its epochs refused every queued payload again.

## What changed

**Busy means unsynced client bytes**, not recent arrivals.

**One window, sized by Little's law** (`window.rs`), limits backfill at the source and at the destination to 4 ms of
queue while clients read. A fixed count cannot suit both a 20 MB/s and a 20 GB/s server. With the first change, this
took the read p99 during a migration from 259 ms to 10 ms, and the next checkpoint from 3.1 s to 2.5 to 2.8 s. The two
were not measured apart.

**The same window admits client writes.** The rest wait unordered, where a configuration change need not copy them.

| Queue delay | Quiet checkpoint | Quiet stall | Stall when a server is killed |
|---|---|---|---|
| None | 2.39, 2.41 s | 1.2 to 2.6 s | 1.7, 3.0 s |
| 600 ms | 2.33 to 2.83 s | 0.5 to 1.2 s | 1.6, 1.0 s |
| 300 ms | 2.63 to 2.72 s | 0.3 to 0.7 s | 0.9, 0.7 s |
| 150 ms | 2.52 to 2.67 s | 0.3 s | 0.5, 0.9 s |
| 80 ms | 2.57 to 2.78 s | 0.2 s | 1.2, 0.9 s |
| 40 ms | 2.50 to 2.54 s | 0.1 to 0.2 s | 0.3, 0.2 s |

The window costs about 5% of a quiet checkpoint here, whatever its size. I chose 60 ms. On a busier machine the cost
once looked like 20% (2.06 against 2.55 s), which I could not reproduce on a quiet one.

**A queued write is refused only if its own group has changed.** It is still refused if it is stale on arrival. With the
window, this took the stale refusals of a change from 8,200 to 9,400 down to 2,100 to 3,400.

**Resent writes take random positions in the queue.** After all the above, the interrupted checkpoint was still 1.33x at
20 MB/s, although killing a server cost only 1.1x. I first suspected backfill, which had not moved a byte. The writes of
the changed groups were resent to the end of every queue, so the new server idled, and then worked alone for 1.5 s.
This change alone: 5.7 to 6.2 s became 4.4 to 5.3 s, against 4.5 s quiet.

**The window does not grow while an old write is stuck.** With one slow server, the quick 80% of writes enlarged it, until
44 MB waited for a 2 MB/s disk: one checkpoint took 21.9 s. The worst of eight is now 12.0 s.

**Fetches of 64 KiB instead of 128 KiB**, for small extents: under uninterrupted reads, the p99 went from 1.68x to 1.45x
and 1.55x in two runs. It is still at the target's edge, because one fetch is 3 ms of this disk and the quiet p99 is 10 ms.

**Compaction yields.** It moved 16 MiB at a time, which stalled the checkpoint after a server's return for 1.5 to 2.6 s.
With batches of 10 ms the median stall there is 0.7 s. I did not find the rest.

## Deadline and repair

Behind its schedule, a migration may move one byte per two client bytes; repair one per ten; a last copy one per one.
The first schedule started at zero, so a change in mid-checkpoint was behind at once. It now starts at a tenth of the
deadline, and ends at 80%. Under checkpoints without pause, a 240 s deadline was met at 191 and 195 s.

## Alternatives, kept as switches

| 20 MB/s per server | Median checkpoint | Slowest | Change took |
|---|---|---|---|
| Default | 1.03x | 1.17x | 48 to 52 s |
| `--ignore-clients` | 1.96x | 2.23x | 47 to 48 s |
| The same, with `--max-rate 5MB` | 1.21x | 1.23x | 139 s |
| The same, with `--max-rate 2MB` (before the random positions) | 1.05x | 1.33x | 328 s |

Unthrottled is no faster, because the new server's disk is the limit either way.

## ETA

The ETA is the remaining bytes over the mean rate. With the first wait for a checkpoint in that mean, it was 28 to 52% too
long when a quarter was done. Replaying the recorded counters without that wait gives 16% too short to 22% too long. Near the
end it is up to 36% too short, because it does not foresee the next checkpoint.

## One member that lags

All figures below are from 15 servers at 20 MB/s, on a busy machine with real-time priority, in the development profile.
The quiet checkpoint takes 4.5 to 4.6 s with a stall of 0.16 s.

A primary has one window, and 13% of its writes go to any one peer. If that peer is slow or frozen, its writes soon hold
the whole window. The pool then runs at its speed, and all servers' rates fall together, which hides the cause from the
detector. Now a peer that has not synced a record after three times the usual latency is *lagging*: its writes leave the
shared window, and wait in one of its own (`admission.rs`). The limit is relative, because under general overload a
fixed one would move every write to a window of its own.

| Step | Frozen server | First checkpoint with a slow server | Its next trial | Stall when a server returns in a checkpoint |
|---|---|---|---|---|
| Before, with the new detector | 5.75 s | 8.67 s | 8.49 s | 0.55, 0.63 s |
| A window for a lagging member | 4.81 s | 4.97 s | 7.48 s | 0.19, 0.60 s |
| Peers report their longest latency; the two changes below | | 4.96 s | 4.84 s | 0.15 to 0.72 s in 7 |
| That window takes the server's base latency | | | | 0.15 to 0.19 s in 6 |

The first two rows are single runs. Calling a peer lagging at twice the usual latency gained nothing (0.17 to 0.82 s in four
returns, against 0.20 to 0.72 s). A window for every peer would not bound the queue with 300 servers, since each admits at
least one write. The earlier rule that the window does not grow while an old write is stuck is no longer needed.

**The window grew while it was not the limit.** A single write to an idle disk is quick, so the trickle at the end of a
checkpoint added its bytes to the window, and the next checkpoint began with 450 ms of queue on every server. It now grows
to at most twice its use, and restarts after a pause. A new server also began with 4 MiB, and took its first latency,
behind a queue, for the base latency; it now uses its first sync at start-up. I had suspected compaction and snapshots
for the stalls after a return. The traces showed neither at those times.

**Empty tails are staged apart.** With CPU-bound servers on separate machines, most groups of a change were active after
0.5 s, but whole batches of up to 1,100 waited for 2.6 to 3.2 s, because one reply covered all groups of a coordinator.
I inferred from the epochs that a few of them were fetching records, and did not measure this change alone.

## Reads during a migration

The new server's disk is always busy with backfill, and it serves more reads with each group that completes. Its replies
now say so, and a client counts it as 1 MiB more loaded for 10 s. Under uninterrupted reads, three changes each, the p99
went from 2.0x the quiet one (11.1 and 22.3 ms) to 1.43x (10.4 and 14.9 ms), and the change from 16 s to 14 s. A strict
preference would take half of the pool from a restart read while the pool is being doubled.

## Still open

One of 13 changes stalled a write for 0.91 s. It was the first change of its run, as was a stall of 1.4 s in an earlier
run, so the new server's first connections are a likely cause; neither was traced. A server that loses only its data
network is first excluded as slow, after 2 to 2.5 s, which leaves no margin for the target.

## A backfill without payload bytes had no deadline

A drain in the fault test stayed at `0 B left, 3 groups` for over two minutes, on an overloaded machine. The schedule compared
fetched bytes with a fraction of all bytes. A member that lacks only descriptors and tombstones has 0 of both, so it was never
late, and waited for an idle moment. Those became rare when a server began to count as busy for 1 s after a write while the pool
is busy. The schedule now counts at least one byte. The cause was found by reading and is shown by a unit test; the stall itself
was not reproduced.

## Yielding had no limit

A drain of 1 GiB beside three jobs that never pause moved 170 KiB/s, and had not finished after 600 s. Nothing was stuck. Migration
had no share in the first tenth of its deadline, 24 minutes, and would have ended after 3.2 hours whatever its size. Earlier builds
passed only because their test of a busy server had gaps, through which work leaked. The pool's signal closed those gaps. The stall
of the preceding section had the same cause, and its fix only moved the end to the 24th minute.

| Option | Result |
|---|---|
| A share of the clients' bytes at all times | Not built. It slows every checkpoint by that share, and one 64 KiB write every 40 ms keeps a server busy but earns only 160 KB/s |
| A timeout for each operation | Not built. One operation per timeout is no useful rate |
| The coordinator measures its waits | Not built. It cannot tell a holder's wait from a slow disk |
| A server is busy only in a burst (chosen) | One condition in `load_tracker.rs` bounds every wait: backfill, conversion, rebuild, block repair and scrub |

The limit was first 20 s, which would have put migration into the last third of a checkpoint at full size. After 60 s of load, work goes through its window, which admits at least one operation and grows while the latency permits. That
covers a light load. A heavy one shrinks the window, so a migration then also gets a repair's share of the clients' bytes. The
state has hysteresis, because each change of pace cancels the fetches in flight.

The audit of the other waits found three more ways to make no progress. They were found by reading:

| Wait | Defect |
|---|---|
| A conversion's fetch at a holder | After 2 s in one holder's queue, the conversion discarded what the others had read. It now asks again |
| A backfill's round | A new epoch discarded fetched batches, so epochs that are more frequent than a slow source's replies stopped the copy |
| Conversions behind backfill | A backfill without space counted as waiting for clients for as long as they wrote, and kept the conversions that free space from starting |

The drain of the first paragraph then passed twice with the limit of 20 s, once in 142 s on a very busy machine. Its time now follows the
clients' rate. Five such clusters that were starved of processor time, and whose disk stalled, had clients at 11 MiB/s or less instead of 160. The three
that were sampled migrated 0.5 to 1 MiB/s, and would have needed 15 to 20 minutes. A larger share would shorten that at the clients' expense; it was not tried.

Compaction and the evacuation of a disk already wait for at most 0.5 s per batch.
