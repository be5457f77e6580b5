# Failed links and dead clients

## Problem

A mount that could not reach one server completed no checkpoint, and kept its leases. A metadata leader in that position
blocked every size query. The map service saw nothing, because the servers reached each other. A lookup of a dead mount's
file waited 57 s for its size, under the kernel's lock of the directory.

## Options for a link

| Option | Result |
|---|---|
| Exclude the server | Not built. One client's cable would move a server's data, and a few clients could exclude many servers |
| Evict the client, or replace the leader | It fails the checkpoint. Kept as the bound for a client without any path |
| Relay through another server | Chosen. The protocol already tolerates delayed and repeated requests |

- The transport needs 10 s to close a silent connection, so the client probes after 1 s of silence. Silence is normal in a
  checkpoint, so a probe that finds nothing wrong pauses the checks for 2 s.
- A relay is chosen only if it reaches the server and the direct probe still fails a second later. Otherwise every dead or
  resuming server would move all clients to relays.
- Receive budgets were chosen by the caller's role. Relayed writes would then have taken the memory of the records for
  which writes wait. They are now chosen by the method's role.

`benchmarks/measure-cut-link`, development build, without encryption, one run on a busy machine:

| Cut off from one of six servers | Before the cut | First run | Next two runs | Version 0.1.0 |
|---|---|---|---|---|
| A mount: 512 MiB written and compared | 1.9 s | 3.5 s | 1.4 and 1.5 s | Blocked until the test ended |
| The metadata leader: append, `stat` and truncation | 0.7 s | 3.5 s | 0.7 s twice | The same |

Three more runs of each, with encryption, completed too. The machine's load hid the delay in most of them.

## Lookups

A lookup could always return the committed attributes, since the kernel asks again without the lock. That adds a round
trip, and often gives the kernel an old size of an open file. It therefore waits 0.5 s first. That time counts from the
writer's oldest unanswered query; otherwise 128 ranks would each hold the lock for it.
