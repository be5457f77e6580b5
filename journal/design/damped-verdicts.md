# Damped verdicts, and few epochs

## Problem

With saturated links and no fault, 60 servers changed the map 2,488 times in 200 s. On hosts without idle processor time, healthy servers were `slow` or `partitioned`.
One verdict cost 8 to 26 epochs, and a replacement dozens. Each epoch refuses all requests in flight.

All figures are from one machine with a load of 90 to 340, and development builds. Read the counts, and not the times. Every checkpoint was verified.

## Epochs of one change

I expected that the leader's wait of 25 ms was too short. It was, but a longer one alone could not have helped: a coordinator sent its next activations only after the reply to
the previous ones, which came after the commit. The leader's shortcut for "all proposals are reported" was thus out of reach whenever a coordinator had two batches.

| Option | Result |
|---|---|
| A fixed, longer wait | Not built. Each failover would pay it whenever one proposal is stuck |
| A wait that grows with the age of the oldest proposal | Not built, for the same reason |
| Reply before the commit | Not built. A change of the leader would lose the activations |
| Accept old epochs in unchanged groups | [Ruled out](../bugs/new-write-converted-by-old-request.md) |
| Coordinators do not wait. The leader waits for a pause in the activations, and four times as long after each epoch that leaves proposals open (chosen) | Below |

| Epochs | Before | After |
|---|---|---|
| The first placement of 16,384 groups on 64 servers; one run | 10 | 4 |
| 4 of 60 servers are replaced in a checkpoint; one run | 7 | 4 |
| One of 12 servers is cut off in a checkpoint; four runs | 10, 11, 10, 10 | 3, 3, 4, 4 |
| A drain in the simulator, whose servers' inputs are 0 to 0.5 s late. "Before" lacks only the backoff | 12 to 16 in 8 seeds | At most 6 in 40 seeds |

That replacement's checkpoint took 1.08 times the quiet one before, and 1.10 times after. The disks were its limit, and its epochs refused only 109 and 67 requests, so this machine shows no gain in time.
A group whose three members all leave moves in two steps, and its second step is still an epoch of its own.

Verdicts have a minimum interval too. The detector computes them anew at each tick, so a postponed one needs no queue.

## Verdicts

A peer cannot tell a queue from a failure, but the server behind the queue can. Its heartbeats now report saturation, the wait of a task for a thread, and the wait for a heartbeat's reply.
That replaces the excuse of an accept backlog. [The manual](../../docs/developers/failure-handling.md#overload) has the rules.

| Attempt | Result |
|---|---|
| Three failed pairs confirm a partition despite saturation, as in a tester's prototype | Not built. All peers of a starved or backlogged server confirm it. The evidence is now the absence of any answered ping |
| Any delay of 100 ms stops the timeout of a failed link | Not built. On a busy machine, a failed link would then always take a minute. Short delays only scale the timeout |
| Delays only scale the timeout | Failed in 8 of 8 seeds with an input queue of 4 s. New connections time out there, so some pings never pass. A delay of 1 s now counts as saturation |
| A server that waits for its processors is slow only after 60 s | **A regression.** With two of 14 servers on one core beside 160 busy loops, a checkpoint took 62 and 51 s. Their exclusion had made it 14 and 12 s. Such a server now has the usual times at half the usual rates |
| A server whose link is saturated is slow only after 60 s | **A regression,** found by a model tester. One link of 20 Mbit/s among 11 fast ones cost 60% of the writes. The rule now applies only in an overloaded pool, and in the 15 s after it. In one run, that server was then excluded after 7 s, and again after its return |
| Any answered ping shows that both servers have contact | The same tester made a server drop large incoming packets. Its own pings passed, and writes waited for 60 s. A ping now counts only while the other direction has no lasting failure. One run then took 23 s |
| Only requests cause pings | In the simulator, 6 of 6 seeds missed the 16 s for a cut-off member. A saturated server now pings one random peer per second, and more after a failure |

| Seconds until the exclusion, on 12 servers | Before | After |
|---|---|---|
| Cut from its peers, without congestion | 3.5, 3.6, 4.2, 4.7 | 4.9, 4.1, 3.6, 4.7 |
| Killed; frozen; cut from its peers, while 200 clients saturate links of 20 Mbit/s. One run each, with the [link scheduler](overload.md) | The prototype: 0.3; 1.7; 22 | 0.2; 1.6; 11.5 |

Those three congested runs had no other verdict, and 4 epochs each. One in which 200 further clients froze had no epoch.

## Repeated work

Found by reading, and not measured apart:

- A call between servers ended with the first ping that took 1 s. It now continues while its connection advances.
- A repeated request to stage a tail fetched its records again, beside the first. It now joins that.
- A primary kept a refused payload for 5 s, which is shorter than a congested queue. It now keeps it for 60 s, unless it needs the space. A holder stores a refused put as an ordinary fragment, so that never expired early.
- Repeated pings ran on the heartbeats' thread, and so did each connection that they opened, with all its later traffic.
- After 2 s without a reply, a server forgot the leader, and sent heartbeats only as part of its search.

## Costs, and what remains

- A group can stay sealed for up to 2 s longer while other coordinators are slow. A verdict other than `down` can wait for 1 s, and a second `down` for 0.2 s.
- A saturated server sends one ping of 10 KiB per second.
- In an overloaded pool, a server with a degraded link stays a member for 60 s or more, instead of 2 to 20 s.
- With saturation, a single failed link, or a cut of only some of a server's links, takes up to 60 s. The writes that wait for it end the saturation sooner if they are many.
- Heartbeats have no priority in the network, or among the leader's tasks.
