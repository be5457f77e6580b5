# Overload of the metadata service

## Problem

With more ranks, the service did less: [a queue stopped all creates](../bugs/metadata-queue-stops-progress.md), and [a full link restarted the leader](../bugs/congested-leader-restarts.md).
Each client has a bounded number of requests, so only repetitions can cause that. The design removes them, and adds no message or feature version.

All runs are of development builds, on a shared machine with a load average of 100 to 450. Each row is one run unless it says otherwise, so read the counts and not the times.

## The clients' path

150 library clients create files through 1 Mbit/s, with a `tbf` queue of 3.2 s behind a bridge. With 4 ranks each, they create 250 to 420 files per second.
The rows have 128 ranks, and each includes the first. Rates are those after the first 20 s.

| Change | Files per second | New connections per second | Queue |
|---|---|---|---|
| Release 0.4.0, by a model tester | 0 | | |
| Attempts stay open; deadlines start at the departure; a window for separate changes. Two runs | 7, 13 | 55 | Full |
| Smaller batches, and longer timeouts for 30 s after a late reply | 47 | 32 | Full |
| The same after a slow query of the members, with a backoff | 20 | 45 | Full |
| Smaller batches, and timeouts that grow with the kernel's round trip instead. **Kept** | 690 | 0 | A third full |

A second run of the last row created all 38,400 files without an eviction. The smaller batches were not measured alone.

- **Wrong guess:** I took repeated requests for the whole cause. A TLS handshake has about 2 KB, or 30 creates, and each timeout started up to four. They needed three round trips, and had 10 s.
- **Why replies are no signal:** they arrive after the first timeouts, or never. A leader that is short of processor time also delays them, so its failover would be slower.
  The kernel's estimate (`tcpi_rtt` plus four times `tcpi_rttvar`) rises with the first late acknowledgement, and a paused process does not raise it.
- **Not built:** fewer than one request per round trip. It would bound the queue for any number of clients, but would also slow clients whose leader is merely distant.

## The leader's link

300 clients with 128 ranks, and five members with 5 Mbit/s and a queue of 1.6 s each way. The runs took 60 to 150 s.

| Change | Times that a member began to serve again | Longest time without a reply |
|---|---|---|
| The changes above; two runs | 10, 15 | Under 10 s |
| Raft's timeouts grow with the round trip, and heartbeats are repeated; one run | 5 | About 20 s |
| Writes also wait for openraft's lease; three runs | 0, 0, 1 | Under 10 s |

The one restart was at the start of its run. I did not measure the wait for the lease alone. Priority marks on Raft's packets were not built: they help only where the queue honours them.

## Where the time of a file per rank goes

The release took 8.9 s for 153,600 files of 1,200 mounts, on separate machines with a round trip of 3 ms. The build with [the earlier batching](slow-leader.md), and without the changes above, took 6.6 s.

| Requests per mount of 128 ranks | Release | That build |
|---|---|---|
| Mutations | 77 | 21 |
| Attributes | 28 | 8.5 |
| Batched lookups and paths | 9.3 | 6.7 |
| Single lookups | 21 | 4.0 |

On one machine, with a relay that delays packets, a mount of 128 ranks sent 52 to 61 requests at a round trip of 2 ms, 49 to 54 at 20 ms, and 24 to 27 at 100 ms. With 256 ranks it sent 71 to 82 at 2 ms.
A slower leader thus gets larger batches. I changed nothing in that, and **the goal of 768,000 files in 5 s is not met.**

| Limit | Measurement | For 768,000 files |
|---|---|---|
| The leader's apply thread, with a create, a commit and a release per file | 11.5 and 12.3 µs per file, with 100 library clients and about 400 changes per entry. [Release builds](metadata-throughput.md#the-apply-thread) take about 10 µs | 7.7 s or more. This is the limit of one Raft group |
| The leader's other threads in those runs | Requests 12.7 µs, on several threads; Raft 4.9 to 5.8; storage 1.1 | Below that |
| A mount's processor time | 1.0 to 1.4 ms per file, of which 19% are in the kernel's context switches and 15% in `memmove` | 0.14 s on each of 6,000 machines, but 26 s on 32 cores |

The apply thread's profile is flat: apart from `memmove`, no function has 8% of it.

**The next lead** is the single lookups. Each holds the kernel's lock of the directory for a round trip, so four of them delay all of a mount's creates. They probably occur when a rank's path could not be read,
or when its name shares one of the prefetcher's 16,384 counters with another new name. On one machine there were 0.5 per mount.
