# Overload: what remains, and a plan

## Problem

A fixed timeout takes a queue for a failure, and each reaction to it adds load: a repeated request, a spare, a relay, three copies, an epoch. Beyond some
length, a queue therefore never drains. On 67 machines whose servers had links of 200 Mbit/s, release 0.4.0 had written 11% of a checkpoint after
200 s, where plain TCP needed 39 s. It changed the map 2,488 times without any fault.

This page has the analysis and the plan. [Link grants](link-grants.md) describe what was built for reads and writes: steps 1 to 4 below.
Steps 5 and 6 are built too, except that renewals still find the leader separately; see [metadata overload](metadata-overload.md). The rest of this page describes the state before them.

## What is done

| Change | What it does not do |
|---|---|
| [Later verdicts and link checks in a congested network](congestion.md) | It lengthens timeouts, and bounds nothing that is in flight |
| [The put window follows the disk's time](put-window.md) | It schedules the disk, after the payloads have crossed the link |
| [One batch at a time to a slow leader](slow-leader.md) | A batch is still repeated after 4 s, and other requests have no window |
| [Renewals have their own connection, and requests delay the timeout](../bugs/renewals-wait-behind-requests.md) | It gives no priority in the network. On a lossy path, 1 of 150 clients was still evicted |
| [Failed probes lead to the exclusion of a cut-off primary](../bugs/cut-off-primary-in-quiet-pool.md) | It damps no other verdict |

## What the cases still show

The cases are in `tests/regressions/overload`. They ran on a development build with the first three changes, on a heavily loaded machine, so read the counts and not the times.

| Bug | Load of the case | Result |
|---|---|---|
| [Metadata](../bugs/metadata-queue-stops-progress.md) | One mount; 16 requests, for which its connection needs 17 s | Unfinished after 45 s. With 150 clients, no file in 65 s, also with the fix of the renewals |

The cases end at the first sign of their bug, and none checks exclusions or epochs. A pass is necessary, but no proof. The case of congestion drops
packets with a token bucket and has no queue; also test with `tbf` behind a bridge, because TCP learns of a drop in its own device's queue.

## The prototype

A tester patched release 0.4.0 in three ways. The patch is not in this repository, and I have not run it; the figures are the tester's.
With all three, the checkpoint above took 28 s without an epoch, and 0.1% was sent again.

| Part | Does it still apply? |
|---|---|
| **Grants.** A payload of 32 KiB or more stays in its sender until the server admits it. The server admits what its link delivers in 250 ms, but at least two payloads and 512 KiB. Replies pass the same scheduler, until `TIOCOUTQ` shows their delivery. Clients and servers have separate schedulers, because writes wait for records | Yes, and it is the main part: alone, it finished in 37 s where the links needed 35 s. Today's grant is four receive budgets, and starts only with the first report, after the burst |
| **No timeout multiplies the load.** Only the map or a refusal causes three copies. `REPLY_TIMEOUT` restarts while reports arrive, and a payload that advances gets valid reports. Reads do not hedge past a saturated holder | Yes. It replaces `extend_put_deadline` and `FALLBACK_LAG_FACTOR`. It is no fix without grants: it took 134 s and over 200 s. Keep the moves away from unreachable holders in `write/coded.rs` |
| **Saturation in heartbeats.** A failed pair with a saturated server waits up to 30 s unless three peers confirm it, and nobody becomes slow while three failure domains are saturated | Yes. It removed the last 13 epochs at 5 Mbit/s. It should replace the excuse of an accept backlog instead of joining it. 30 s is too long: a cut-off server must be excluded within 16 s, so let one failed ping make further peers ping |

It had these faults:

- Uncongested checkpoints looked a third to a half slower on separate machines, where a grant costs a real round trip. Those runs were on different clusters.
- Congested reads on separate machines still fetched 2.8 times their bytes.
- Small payloads, high-priority ones and metadata had no grants.
- A silent connection's grant stopped counting after a timeout, which doubled the limit on an idle link. That overshot when 200 clients froze.
- It had no feature version for its frames, no tests, and no support in the simulator.

These variants failed: damping verdicts alone; a window per client, which cannot go below one put for each client; a minimum of four or eight grants;
dropping a silent grant after a fixed 300 ms; and grants for replies without the change of the hedges.

## Constraints

- **Holders must keep refusing puts with an old epoch.** Accepting them saves a round trip for each epoch, but conversions and `discard-lost-data`
  [judge a receipt by its epoch](../bugs/new-write-converted-by-old-request.md). Make epochs rarer instead.
- **Take back the longer deadline.** The change of a killed caller could be proposed for 0.5 s. Under a slow leader it now starts at four round trips, up to 4 s
  (`session/round_trips.rs` and `send_change`). That is a weaker promise. With the queue at the sender, the deadline can be set when the request leaves it.
- A timeout never stands in for a fence. A client's validity must end before the leader's timeout, whatever else counts as a sign of life.
- A queue that advances is no failure, but a hung disk and a failed link must still be noticed as fast as today. Progress must mean finished work, and not a keepalive.

## Advised order

1. Give the simulator links with a rate and a finite queue, and check that the goodput does not fall as the load rises. Every later step needs it.
2. Keep a call while its connection or its queue advances, in one place of the transport, for metadata calls, reads and puts. Let servers drop abandoned
   reads. This needs no new frame for the disks' queues, and should fix the first three cases.
3. Add the grants, with a feature version. Give an idle link credit in advance, and compare uncongested checkpoints with the release in the same run on separate machines before going on.
4. Remove the fallback to three copies after a timeout, and give spares, hedges, relays and new connections one budget. Measure the bytes of congested reads.
5. Report saturation, bound the map's rate of change, and delete the timeout extensions that steps 2 to 4 replace.
6. Put a window on each client's metadata requests, and restore the deadline of 0.5 s. Then let renewals and other requests share their knowledge of the leader again.

[Dead clients](dead-clients.md) are independent of these.
