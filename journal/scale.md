# Failure detection, and what broke with 6,000 clients

A false verdict never loses data, so I expected it to be cheap. It is not: each one reconfigures thousands of groups on a
pool that is already overloaded, and an exclusion that lasts copies a server's data twice.

| Symptom | Cause | Change | Result |
|---|---|---|---|
| In a cold first checkpoint, most of 15 servers were excluded as partitioned in turn, and it took 14 to 20 s | One late ping was reported for 2 s, and each exclusion overloaded the rest | A failed ping is repeated. If more than a tenth of the pool is suspected, the evidence must last 15 s | 7 to 13 s with at most one exclusion; none in the last 17 runs |
| A new, healthy server was excluded as slow, and a change moved up to 3.1x its bytes | The busiest server holds the whole queue, so its latency is 5x the median even at 90% of their speed | Quick exclusion also needs the pool's write rate to be below half of its peak | At most 1.01x. A truly slow server now costs one checkpoint 1.6 to 2.7x, instead of 1.4 to 1.5x in three of four runs and 4.9x in one |
| A restart in mid-checkpoint stalled writes for 0.7 to 3.5 s | Registration sealed the server's groups while it was still loading the map | A server that was down stays down until its first heartbeat, which it sends once it serves | Activation follows its return by 0.1 s instead of 0.5 to 1.3 s |
| With 1.8 million connections, servers of single machines went down in bursts 120 s apart | Probably TCP keepalives, which all fire together after connections fall idle together | The idle time is random, 300 to 1,000 s | Not confirmed: the next run was disturbed by its hosts |
| 6,000 clients did not connect in 120 s, in one of three runs; 630 sessions opened | Handshake steps ran in order of arrival, so all handshakes advanced together and reached the 10 s timeout together | The oldest connection's step runs first, and one that has waited 2 s is closed | See below |

## The handshake collapse

To reproduce it, 3,000 clients connected to one server thread that was asleep for two thirds of the time, on a loaded machine.

| Server | Clients connected after 50 s |
|---|---|
| Steps in order of arrival | 17 |
| Oldest first, and closed after a wait of 2 s | 3,000, at a steady 60 per second |

My first fix was only "oldest first". With the server asleep for nine tenths of the time, it connected 161 clients instead
of 7 to 64, and then none: the oldest connection is always the one whose client is about to give up. At that speed, and
at four fifths, the final version stalls too (64 and 424 clients), probably because the server no longer drains the
kernel's accept queue in time. The fix was not run on separate machines.

## The second round

On a host that withheld 40% of a machine's CPU time, its 16 servers were excluded and readmitted for minutes.
[failure-detection.md](failure-detection.md) has what followed from that.
