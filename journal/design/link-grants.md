# Servers schedule their links

## Problem

All clients sent their payloads at once, so the queue of a checkpoint was in the network. There it looked like a failure, and each reaction added load.
[The earlier analysis](overload.md) has the loops. A tester's prototype ended the collapse with grants, but seemed to slow down uncongested
checkpoints, and its congested reads still fetched 2.8 times their bytes.

[The transport page](../../docs/developers/transport.md#overload) has the resulting rules. This page has the reasons.

## Decisions

| Decision | Reason |
|---|---|
| The window is what the link delivers in 250 ms | From the prototype. The bytes in transit then do not depend on the number of clients |
| A sender whose kernel has acknowledged its grant, and which has sent nothing for 50 ms, leaves the window | A window of rate times 250 ms shrinks to its minimum if senders need longer than that to react. I take that for the prototype's slowdown, and not its round trip; I did not measure it |
| One second in four has twice the window, which stays if the rate rises by half | Senders that are slower than the link keep the rate low. Only a trial tells them from a slow link |
| Credit follows a payload, lasts 2 s, and comes from a pool of at most 1 s of the link | A stream then needs no round trip |
| The handshake gives no credit | Credit for all of 1,200 connections is the first burst again. Credit from the pool would reach four of them. One round trip beside the handshake's did not show in the runs below |
| After an unused grant, all waiters must repeat their demands | Clients freeze together. The prototype doubled its limit instead, and overshot |
| A spare or a hedge needs a server that is four times as late as the pool | No absolute time tells a queue from a fault. A third of the servers define the pool's wait, so two failed racks do not |
| A read is cancelled only before it has its buffer | Dropping it later would free its budget while a hung disk still holds the work, and would interrupt repairs |

## Measurements

**One machine,** at a load of 110 to 480, with development builds: 12 servers behind `tbf` with queues of 100 KB, and 200 library clients. One run each, all verified.
Traffic is link bytes per data byte: ideally 1.25 for writes, and 1 for reads. The figures of 0.4.0 are the tester's.

| Load; what the links need | Build | Seconds | Traffic | TCP timeouts | Epochs |
|---|---|---|---|---|---|
| Write at 20 Mbit/s; 35 s | 0.4.0 | Over 200 | 7.13 | | 1,507 |
| | First version | 38.3 | 1.27 | 1,496 | 0 |
| Read at 20 Mbit/s; 28 s | 0.4.0 | Over 150 | 5.36 | | 0 |
| | First version | 33.7 | 1.07 | 17 | 0 |
| Write at 5 Mbit/s, fragments of 128 KiB; 35 s | First version | 46.6 | 1.49 | 9,520 | 0 |
| | With the first two repairs below | 41.6 | 1.39 | 1,176 | 0 |
| Write at 20 Mbit/s beside 200 clients that freeze after 10 s | With those | 48.1 | 1.62, with the frozen job's | 1,787 | 0 |

Six mounts that read through links of 500 KB/s fetched 3.18 times their bytes before, 1.32 times with the first version, and 1.00 times with the third repair.

**Separate machines:** 60 servers and 1,200 mounts, a round trip of 3 ms, release builds, the first version. One run each, on one cluster. The build also has other
fixes, such as damped verdicts. Cells are the seconds until half, 90% and all of the mounts had finished.

| Step, in MiB per mount | 0.4.0 | With grants |
|---|---|---|
| Plain TCP, 24 | 5.0 / 5.7 / 6.6 | 5.1 / 6.0 / 7.9 |
| Files, 24, on new connections | 5.4 / 6.0 / 8.4 | 6.3 / 7.7 / 9.7 |
| Files, 24 | 6.0 / 6.7 / 12.2 | 4.6 / 5.8 / 7.6 |
| Reading them | 2.9 / 7.0 / 14.4 | 3.2 / 3.8 / 8.3 |
| Slabs, 24 | 6.9 / 8.0 / 9.4; 12,900 spares; 574 fallbacks | 7.5 / 8.0 / 8.1; 14,900 spares; no fallback |
| Files, 12, at 200 Mbit/s; plain TCP: 23.6 / 26.1 / 39.5 | 11% after 200 s, in an earlier run | 27.3 / 30.4 / 45.1; 6.8% sent again; no epoch |
| Reading them | | 23.3 / 25.2 / 35.1; 1.19 times the bytes; 9 false link failures |

Without a limit on one machine, runs of one build differed up to threefold, and no difference between the builds showed. This kernel has no `netem`.
A delay of 5 ms between two TAP devices was itself the bottleneck, so it showed nothing either.

## What failed

1. **Every transfer that was silent for 500 ms left the window.** On a slow link, each loss then admitted another transfer, as the prototype's author had warned.
   Now it leaves only while the link delivers under half of its recent rate.
2. **Late senders could always hold 4 MiB.** That is 6.5 s at 5 Mbit/s, and they all sent at once. Now they hold twice the window once transfers take 150 ms on average.
   With both faults, the simulator's slow links had over 2,000 stalled connections, and now have none. I changed its model of TCP in between, too.
3. **A client that knew no other server hedged its first read,** and replies without a payload made the pool look fast. One hedge of 512 KiB costs 4 MiB.
4. **Any sender without a first byte counted as late.** In a deep queue of the network, all are, and the queue grew to 2 s. The grant's acknowledgement waits in the same queue, which tells the two apart.
5. **I expected only timeouts to cause three copies.** Holders also release a fragment that has no commit after 60 s, so a waiting write now renews its receipts.

## Costs and limits

- A payload on a connection without credit costs a round trip. A transfer in progress costs its server a timer, and a large reply two `ioctl` calls every 1 to 16 ms.
- A failed link to a saturated server is noticed up to 12 s later. In a busy pool, a slow holder is avoided once it is four times as late as the others.
- Payloads below 32 KiB and mounts of 0.4.0 need no grant, so they can still congest a link.
- Servers that share a link schedule it separately. With two, the run above had 226,000 TCP timeouts, and its last mount finished 15 s after 90% of them.
- Requests without a payload wait behind a payload of the same connection, because requests arrive in call order.
- A write still becomes three copies if a holder makes no progress for 2 s while the others answer at once, and no failure domain is unused. Waiting would make writes depend on the map service.
- Link checks have their own rate limit, and do not use the retry budget. The delay after late replies on three links also remains, because grants do not cover a client's own link.
