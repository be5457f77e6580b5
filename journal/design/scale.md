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
at four fifths, the final version stalls too (64 and 424 clients).
[handshake overload](../bugs/slow-nodes.md#a-slow-server-stopped-connecting-new-clients) has a later attempt.

## The second round

On a host that withheld 40% of a machine's CPU time, its 16 servers were excluded and readmitted for minutes.
[failure-detection.md](failure-detection.md) has what followed from that.

## Connection storms

The next run at 300 servers and 6,000 clients had all ten service members on one machine with 8 vCPUs. The clients took
23 s to connect and caused 75,000 connections there, 12 each. A killed metadata leader stalled writes for 6.5 s, and the
election took 4 s. Afterwards every follower had 6,000 open connections.

| Cause | Change | Gain by itself |
|---|---|---|
| The first map request timed out after 1 s and the search for the leader moved on after 0.3 s, both in mid-handshake | A caller waits 4 s longer for a member that has accepted the connection | Not measured; a test shows one handshake instead of three |
| During an election, every retry of every client asked all members | A member that knows no leader ends the search | Not measured; two requests per retry instead of five |
| All 24,000 handshakes with followers started when the leader died | Clients open them beforehand, at random times. Each follower pays with the leader's memory, about 330 MiB | Not measured |
| Certificates and the key exchange used P-384 | P-256 and X25519 | See below |

With all four, and with the members on five machines, the clients connected in 2.4 s and the killed leader cost 1.6 s. I
could not afford a run per change, so the share of the extra machines is unknown. The second change had a bug: a member
that redirected to a deposed leader stayed first in the list, so the real leader was never asked. The Raft simulation
found it.

I first blamed the tunnels for the 6 ms that a connection cost a client. A profile with symbols then showed 85% of the
time in P-384 arithmetic. The manual said P-256, but both libraries default to the larger curve.

| `measure_transport`, dev profile, loaded machine | CPU ms per connection for both ends, three alternating runs |
|---|---|
| P-384 for both | 7.3, 7.6, 7.2 |
| X25519 only | 5.7, 5.6, 5.5 |
| P-256 certificates only | 3.0, 2.7, 2.8 |
| Both | 1.2, 1.0, 1.1 |

The 1.8 million connections to the storage servers now open in 21 s.

## Hedged reads under overload

Analysis reads had a p99 of 0.3 to 1 s just after a checkpoint was verified, with or without a change. The servers'
counters showed why: once the disks' queues exceeded the hedge delay of 1 s, clients repeated their reads at other members, and the disks
were still serving abandoned requests afterwards. A restart is exactly this load. I measured 100 clients that read
200 MiB from 15 servers at 5 MB/s each, on a loaded machine.

| Hedge | Bytes read per byte needed | Disks busy |
|---|---|---|
| Every read after 1 s | 1.55, 1.56, 1.61 | 4.7 to 5.0 s |
| After three times the latency of a concurrent read | 1.11, 1.36, 1.36 | 3.8 to 4.6 s |
| After 1 s, but one read per client at a time (chosen) | 1.13 to 1.14 in five runs | 3.6 to 3.9 s |

A sixth run of the last was still reading when its window of 5 s ended, while the machine was compiling. The second option
probably fails because a client's requests have similar positions in all queues, so none of them has ended after 1 s.

## Why a change delays writes by more than 250 ms

At 300 servers, in three changes of 40 servers, the groups were activated in four main epochs, at about 0.4, 0.65, 0.9 and 1.0 s
after the request. Committing the change took 0.09 s. The leader then collects activations for 0.19 s per epoch, so even
the first group waits 0.33 s after its seal. The rest probably waits for disks: staging ends with a sync on three servers,
and an ordinary 4 KiB sync takes up to 0.6 s there during a checkpoint. A shorter collection would gain at most 0.19 s, and
a fixed 25 ms has already been tried ([111 epochs](map-distribution.md#epochs-per-change)). I left it, because the
checkpoint loses only 1%.

## Growth to 995 machines

These runs preceded the cheaper handshakes and the changes to the write window. Per checkpoint, the median server's
cores were busy for 6.0 s with 6 servers, 6.8 s with 15 and 9.0 s with 47, for the same bytes. With 47, a standby server
was 10% busy without any file data, and the slowest server needed 11.1 s, which every checkpoint waits for. Plain TCP lost
as much as we did, so we kept 36 to 41% of its rate at each size. I did not profile a server at that size.

Above 256 machines, this network closes a tunnel after 30 s without traffic, so every machine sent one packet to every
server each 12 s. In the set-up of 321 machines, the plain TCP streams ran while the servers were being added. They
saturated the tunnels, and four of 15 servers were taken for down for about a second. In the largest run I started the
servers afterwards.
