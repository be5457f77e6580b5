# Spares relieve a slow holder

## Problem

On 235 machines, [the last mounts waited for one slower server machine](time-profile.md#the-first-table). Every server gets a fixed share of the fragments, so each client's
buffer collects on the slowest one. The existing remedies need more: a spare needs a holder that is silent, and the detector excludes a server with half of the
speed after 60 s, which is two checkpoints. With 300 servers, some server is always the slowest.

## Design

Descriptors name their holders, so a client is free to choose them. Before the first put of a write, it compares its unconfirmed bytes at each holder with those at
the write's median holder. A holder with over twice as many, plus 3 MiB, is replaced by the least loaded of three spares, if that has under half as many.

| Choice | Reason |
|---|---|
| Bytes, not latencies | They need no clock and no expiry. A holder that has caught up is used again at once, so it stays busy |
| Before the first put | Nothing is sent twice, and the write keeps its spare for a failure |
| Divided by the weight | A server with twice the weight has twice the backlog at the same latency |
| The margin of 3 MiB | A client has two fragments on each of 300 servers, so small differences are noise, and each new set of holders is another way for three losses to destroy data |
| One spare is outside the holder's failure domain | In the measurement, the four servers of one machine were slow together, and they are neighbours in every ring |

## Measurements

`benchmarks/measure-slow-server`: 2 library clients write 3 GiB to 20 servers with 20 MB/s, on a busy machine. The runs alternated; the new build was unoptimized. No byte was wrong.

| One server's speed | The disks' sum needs | Before, seconds | With spares | Its share of the mean, before; after |
|---|---|---|---|---|
| 50% | 10.3 s | 21.2, 23.8, 23.5 | 14.3, 15.1, 14.9 | 1.0; 0.60 to 0.64 |
| 100% | 10.1 s | 12.5, 13.0 | 12.3, 14.1 | 1.0; 1.0 |

A scenario that required three fewer fragments on a randomly delayed disk failed in 12 of 40 seeds, and one with a single hang of 0.5 s in all. Its buffer held 12 writes,
and the first ones had filled it before the other holders were ahead. Relief thus needs a buffer of well over six writes; the default has 64.

## Costs and limits

- A slow server adds up to 864 triples of servers that share data: 8 rings, 3 spares, and 36 pairs of the other holders. That is 0.02% of all triples of 300 servers.
- A client learns only from its own queues. A checkpoint that fits in its buffer, like the one that showed the problem, gains nothing. The full size is 150 buffers.
- The first buffer gets no relief, and the slow holder's last backlog is twice the others'. That is the remaining gap above, where a checkpoint is six buffers.
- Commits, replicated writes and reads still use the slow server. The detector remains responsible for those.
- A slow failure domain cannot be avoided if a write needs all domains.
