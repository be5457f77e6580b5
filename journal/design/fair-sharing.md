# Sharing a server between mounts

## Problem

Servers admitted writes in the order of their arrival, so a mount's share followed its backlog. 32 `dd` writers on 2 mounts
made a checkpoint on 6 others take 3.4 times as long. Equal shares would give 1.33.

## Options

| Option | Outcome |
|---|---|
| Servers grant what clients may send | Not built. It costs a round trip, and old mounts would ignore it |
| Fair queuing by session where writes already wait, in the windows of puts and replicated writes | Chosen (`fair_queue.rs`). It needs no message |
| One window for puts and replicated writes | Not built. A write that waits for a frozen member or for space would block puts |

With thousands of mounts, most requests wait for the receive buffers instead. Each connection has one waiter there, so
connections take turns by request, not by byte. That regime was not measured.

Clients measure their own rates and send them with each session renewal. Counting on the servers would take 1.8 million
counters for 300 servers and 6,000 clients.

## Results

`benchmarks/measure-competing-job`: 12 servers of 20 MiB/s on a loaded machine. Each figure is one run's checkpoint time with
the other job, divided by that without.

| Change | Both coded | Only the checkpoint coded (`bs=448k oflag=dsync`) | Both replicated (`CODING=off RANK_MIB=12`) |
|---|---|---|---|
| Version 0.1.0 | | | 3.43 |
| Coded writes, arrival order | 2.25, 2.00, 2.43 | | 6.33 |
| Fair queues | 1.46, 1.50, 1.46 | 1.97 | 8.04 |
| Replicated writes take turns with puts | | 1.42 | |
| Fair queues for lagging members too | | | 4.58, 3.36 |
| Replicated writes of at most 1 MiB | | 1.34 | 3.07, 2.72; 2.14 with `RANK_MIB=32` |

I had expected the fair queue to fix the last column too. A trace showed that 35 to 70% of a session's writes went to the
windows of lagging members, although all disks were equal. Clients had begun to send 4 MiB for the sake of coding, also when
they replicate. Four such writes per primary queue 2.4 s on a 20 MiB/s disk, which even made `status` report a stalled disk.
Without any diversion, the ratio was still 2.39.

Two replicated jobs still miss the goal of 1.5. One likely cause, not verified: each mount's 12 stripes fall unevenly on the 12
primaries, and a primary without checkpoint writes gives its whole window, and so the other members' disks, to the other job.
