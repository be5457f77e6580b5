# Slow connections

## Problem

On separate machines, 7 of 17 checkpoints took 8 to 39 s instead of 5 s. In the sampled cases, one TCP connection stayed at
0.4 to 1 Mbit/s after losses, and its mount waited while the pool was idle.

## Measurement

One heavily loaded machine, unoptimized builds, 12 servers limited to 20 MiB/s, 4 mounts with 8 ranks each. In a network
namespace, `tc` limited one mount's busiest connection to 200 kB/s. Coded checkpoints had 512 MiB, replicated ones 256 MiB.

| Design | Writes | Normal (s) | One slow connection (s) | Bytes sent again |
|---|---|---|---|---|
| Spares for silent holders only | Coded | 4.0 | 5.8 | 108 spare puts |
| New connection; a trial replaces its request, and the credit may go into debt | Coded | 3.1 to 3.2 | 2.8, 3.3 | 0.6 to 2.2% |
| The same | Replicated | 4.2 to 5.8 | 21.3, 7.0 | 0 to 4% |
| A trial races with its request; a waiting client may always run one | Replicated | 4.2 to 4.7 | 4.6, 4.9, 4.0 | 9 to 33% |
| **Chosen:** a trial must fit in the credit, which grows while no reply arrives | Coded | 2.9 to 3.0 | 3.0, 2.9, 2.9 | 1.0 to 2.4% |
| The same | Replicated | 4.0 to 4.6 | 4.6, 4.7, 4.3 | 5 to 13% |

The first row also had 1 MiB requests. The percentages omit spare puts, of which a slow connection causes 5 to 22.

Killing or pausing a server 0.8 s into a coded checkpoint gave 3.1 to 3.2 s, against 3.1 s, in four runs. An earlier build
once took 4.0 s against 3.2 s.

## Rejected without a measurement

- A timeout relative to the other requests' latency. A checkpoint sends everything at once, so all latencies approach its
  duration, and the timeout would expire after twice that.
- `TCP_INFO`. It separates a slow network from a slow receiver, but the simulator could not run it.

## Wrong guesses

- That false alarms are rare. A client's buffer collects on its slowest server, so the other connections look idle. Four
  mounts replace about 30 connections per checkpoint. The first step therefore has to repeat nothing.
- That a credit which false alarms can use up is enough. One 4 MiB trial left a debt for 30 s.

Replicated writes still repeat more than they need to: a trial carries its payload even if the primary has ordered the write.

## Reads

Connections that carried reads were never replaced, as the developers had noted. A read without a reply for 2 s now makes later
reads of that server use a new connection. The existing hedges then finish the reads on the old one. A comparison with the other
connections would miss the case in which all are slow. A busy pool costs each client at most one handshake in 2 s.
`test_reads_stay_on_slow_connection.py` shows it.
