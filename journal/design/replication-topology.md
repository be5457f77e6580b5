# Fan-out against chain replication

## Problem

The primary can send a record to both other members, or to one that forwards it. With groups spread over all servers,
each server sends two copies for every three that it stores either way, so the guess was equal bandwidth and one more hop
of latency for the chain.

## Measurements

Commit 27aa743 is the chain, and 972da2c restores fan-out. In that chain only the data is forwarded; the last member
replies directly to the primary. Both were development builds, run alternately.

| Setting | Fan-out | Chain |
|---|---|---|
| 6 servers and 8 clients on 2-core machines; slowest rank of a 1 GiB checkpoint, seconds | 7.1; 5.7; 10.2 | 10.4; 6.2; 8.3 |
| The same; 100 synchronous writes of 47,008 bytes, seconds | 3.0; 2.8; 2.7 | 3.4; 2.6; 3.0 |
| One machine at a load average above 130, tmpfs; 2 GiB checkpoint, MiB/s | 607; 590; 677 | 638; 540; 488 |
| The same; 300 synchronous writes of 47,008 bytes, seconds | 1.9; 2.0; 2.2 | 1.9; 2.7; 2.2 |

The checkpoints on real machines started 8 s apart, so the runs above 8 s overlapped the next one.

## Choice

Fan-out. Its median is better in every row, but by less than the runs vary, so the figures show only that the chain gains
nothing large. Fan-out is simpler, and the primary sees directly which member is slow or unreachable.
