# Queue reports and grants

## Problem

With 6,000 clients on 12 servers, a checkpoint that needs 8 s of the disks took 67 s, opened 698,000 connections, and left 12% of
its data coded. Four mechanisms each took a queue for a failure: the replacement of slow connections, the probes of silent links,
the fallback to three copies, and the search for another source of the map. Each added handshakes or bytes, and so more queueing.

## Design

Only the server knows why a request waits, so it says so, in the body of its keepalive frames. The previous release ignores that body.
[The transport page](../../docs/developers/transport.md#overload) has the rules.

- A report counts the requests that the server has read. One that is stuck in the network thus confirms nothing, and the
  detection of collapsed connections and failed links keeps its timing.
- A report promises the next one. A fixed interval of 250 ms would cost a server 48,000 frames per second at 6,000 clients, and one of
  4 s would delay the detection of failures. The interval follows the wait, as the timeout of a put already did.
- The choice of a spare ignores reports. It compares a holder with the write's other holders, and adds no load.

## Options

| Option | Result |
|---|---|
| The server pulls each payload, as in Lustre | Not built. Memory is reserved for a round trip, and 1,000 clients that lose power would each hold 512 KiB of a 135 MiB budget until a timeout of 2 to 4 s: 11 s without progress |
| A window for each connection, while the budget is exhausted | Chosen. It costs no round trip, and a dead client holds nothing |
| Commits on the connection of the puts | Not built. A commit would wait for a whole round of the queue, and could be refused for its epoch again and again |
| Closing idle connections after minutes | Not built. Every checkpoint would start with 12,000 handshakes at each server |

## Steps

`benchmarks/measure-overload`, on 32 cores that other work kept busy. Each figure is one run.

| Step | Clients | Checkpoint | New connections |
|---|---|---|---|
| Before | 2,000 | 5.1 s, 1.87 times the disks' time | 14,300 |
| Reports and grants alone | 2,000 | 3.2 s, 1.19 times | 3,465 |
| The same; the first checkpoint | 6,000 | 64 s, 6% coded | 487,707 |
| A handshake counts as a queue, and a closed one is repeated | 6,000 | First 14.4 s, second 12.9 s, all coded | 99,211; 42,827 |
| A long queue excuses the next late report, small payloads have their own budget, and `SO_RCVLOWAT`; two runs | 6,000 | First 11.9 and 13.0 s, second 10.5 and 10.4 s | 81,124 and 87,650; 21,074 and 21,560 |

The longest stall of a small write fell from 8.0 s to 0.8 and 1.0 s in that step. The first checkpoint needs 60,000 of its connections.
The machine's limit of 20,000 descriptors per process made the servers close idle connections, which later calls opened again.

## Wrong guesses

- That reports suffice. A connection in its handshake has none, and a client checked each such link with four more handshakes.
- That a connection is fit for comparison once it is open. Its rate included the handshake, so it was replaced at once.
- That the first report arrives in time. When all clients start together, the server is short of processor time too.
- That only clients need to repeat a closed handshake. The benchmark's clients have the administrator's role.
- That a small write does not wait behind a checkpoint. The primary admits it at once, but it had waited 8 s for a receive buffer.

## Several addresses

| Option | Result |
|---|---|
| `TCP_USER_TIMEOUT` | Not built. It also ends a connection whose server merely does not read |
| A test connection after each silence | Not built. Every long poll is silent |
| A test connection after an unacknowledged retransmission or probe, whose result closes all connections to the address | Chosen |

With two `veth` links, the second one's share of a checkpoint rose from 0 to 50%. A checkpoint of 64 MiB directly after the loss of the
busier link took 3.4 s instead of 45.8 s (one run each; the new build was not optimized).
