# A congested network is no failure

## Problem

With 300 servers and 6,000 mounts, a checkpoint without any fault [passed 22 to 75 epochs](time-profile.md), and mounts reported up to 115,000 failed links.

## Questions that one machine cannot answer

Its loopback device drops no packet, and its kernel has no `netem`. The logs of the large run were gone.

1. Which verdicts cause those epochs, and on which evidence?
2. Does a limit on all of a mount's puts in flight reduce the loss and the time?
3. Do the changes below end the verdicts, and does the replacement of slow connections still help?

These need the same load on each machine as the large run, but only a fifth of its machines: 60 servers on 15, and 1,200 mounts on 30, with 4 vCPUs each.

## What the first run showed

I expected lost heartbeats. **All 21 exclusions in 13 checkpoints were verdicts of `slow`,** and heartbeats were at most 0.3 s late at those times.
Each fell on the servers of a host that had no idle processor time, and cost about 10 epochs, and 3 to 15 more at the return 30 s later.

| Evidence | Why it misled |
|---|---|
| Below a third of the others' rate for 2 s | Among 15 hosts, one usually is. The verdict then refused every mount's puts in flight |
| Below a quarter of the peak rate for 4 s | The peak was half a second at the start of a checkpoint, three times the sustained rate. The last busy server always met this rule |

Such a host also collapsed. Its four servers went from 220 to between 30 and 60 MB/s at the same processor time, and sent 50,000 packets per second for 1,000 puts.
I attribute those packets to the [queue reports](queue-reports.md), whose rate grew with the backlog to 12,500 per server; I took no profile there.

## Changes

| Change | Reason |
|---|---|
| The evidence of slowness must last once for every 12 servers, up to five times as long, and so must the peak rate | A large pool has more chances of a dip, pays more for a verdict, and has spares meanwhile |
| A fifth of the queue reports | See above |
| Heartbeats continue while a reply is late | Found by reading. After 0.5 s without a reply, a server searched for another leader and sent none. In the simulator, a delay of 0.9 s of its input made it `down` |
| Late replies on three links delay link checks, and the fallback to three copies, by four times their lateness | Loss affects many links, and a failure one. With this alone, a checkpoint still had up to 5,500 reports of failed links, nearly all beside a starved host |
| The direct probe gets four times the relay's time, and more if its connection was accepted late | It needs four round trips through the server's queue, and the relay one |
| A server reports a backlog of new connections, which excuses missed pings for a minute. Its peers' idle connections do not make room | Only the server knows that it closes connections for lack of time or descriptors |
| Of a single pair, the accused server is excluded | A record goes to two members, so a sender that damages it is in two pairs |

## The second run

With these changes, on 49 other machines, **13 checkpoints caused no epoch,** and at most 9 requests each went through a relay. In the first run, 5 of 13 had verdicts, and up to
8,400 relayed requests. These hosts were faster (plain TCP: 5.9 to 7.5 s against 10.5 to 11.0 s), and the changes were not measured apart.

The same run tried two more changes alternately. Cells are the seconds until 90% and all of the mounts had finished.

| | 2 ranks per mount, three runs | TCP's retransmissions, in thousands | 32 ranks, one run |
|---|---|---|---|
| Plain TCP | 5.1 / 7.0, 5.4 / 5.9, 5.8 / 7.5 | 25 to 32 | |
| **Kept** | 6.9 / 10.3, 8.9 / 12.2, 7.9 / 9.7 | 194 to 403 | 11.2 / 12.2 |
| A window over all of a mount's puts, from 1 MiB, that follows their latency | 5.8 / 8.0, 9.0 / 11.5, 7.6 / 9.0 | 38 to 80 | 16.4 / 16.7 |
| No replacement of [slow connections](slow-connections.md) | 6.2 / 8.4, 7.6 / 21.2, 8.0 / 11.5 | 316 to 382 | 9.2 / 13.6 |

- The window gains 6 to 22% with large fragments, and loses 36% with small ones. A fixed one of 1 MiB in the first run showed no gain beyond the noise.
  It is in the commit "Limit all puts of a client in a congested network", and the next one removes it.
- Replacing connections costs most mounts about 10%, and prevents the long tail. Doing it only at the end of a checkpoint might keep both; I did not try that.

## Questions for 235 machines

Do the verdicts and failed links also end with 300 servers and 6,000 mounts? Does a checkpoint with 32 ranks per mount finish? What do a replacement, a power loss,
and an epoch with 1,000 servers cost now? [The profile](time-profile.md#the-third-table) has the answers: only in part.
