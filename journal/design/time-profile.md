# Where the main job's time goes

## Questions that one machine cannot answer

On one machine, all servers and mounts share 32 cores, one memory bus and a loopback device without queues. It cannot show:

1. Where the time of a checkpoint goes with 300 servers and 6,000 mounts, whose millions of connections do not fit there,
   in each layout, and during a replacement of 20 servers.
2. Whether throughput grows with the servers at 20 mounts each, and which fraction of plain TCP it reaches.
3. What a replacement and a power loss cost over a network.

4. Whether the servers' grants end the collapse on slow links, and what they and the batched opens cost or gain over real round trips, beside release 0.4.0 on the same machines.

The fourth needs 60 servers and 1,200 mounts, the size that showed the collapse. The first needs the largest cluster available. The others need at most 48 servers, each on its own machine.

## The first table

Commit `9903ebee`, one run, with [`benchmarks/main_job`](../../benchmarks/README.md#the-main-job-on-many-machines).

**This is not the full size.** It has the full 300 servers and 6,000 mounts, but as processes on 235 virtual machines with 1,720 vCPUs, and
94 GiB instead of 240 TB. A mount has 2 ranks and writes 16 MiB, which fits in its buffer. 75 machines have 4 servers each, 5 have the
20 new ones, 150 have 40 mounts each, and 5 have the services. The network consists of tunnels that use one core of each machine, and drop
packets under load. The hosts withheld 10 to 22% of the vCPUs' time on average, and up to 70% on single machines.
A process may have 20,000 file descriptors, which could not be raised. Most puts needed a new connection, because a mount reaches only 40 of the 300
servers with so little data.

**The limit is 18.6 s.** Plain TCP needed that to send the same fragments from the same machines, on open connections, one at a time per mount.
On 12 servers, that was its fastest setting: with all connections at once, it took 39 s instead of 14 s. The slowest disk needs 1.3 s for its 1.6 GiB
(`dd` with direct I/O: 1,188 MiB/s), and a server machine's cores 0.3 s at 1.15 CPU s per GiB.

Cells with three times are in seconds from the start: half of the mounts / 90% / the last. Cells with two are the median request / the slowest 1%.

| | Plain TCP | File per rank | The same, replacing 20 servers | Slabs | The same, replacing 20 servers |
|---|---|---|---|---|---|
| **Time; multiple of the limit** | **18.6** | **36.4; 2.0** | **46.8; 2.5** | **Stopped at 70, with 99% written** | **59.2; 3.2** |
| Files are open | | 3.5 / 4.1 / 6.1 | 3.8 / 4.5 / 13.3 | | 15.3 / 19.6 / 22.2 |
| Writes have returned | | 3.8 / 4.7 / 10.2 | 3.9 / 4.7 / 13.9 | | 50.3 / 56.7 / 59.1 |
| Data is saved, and files are closed | 11.2 / 16.3 / 18.6 | 19.4 / 23.6 / 36.4 | 22.5 / 34.5 / 46.8 | | 54.5 / 57.1 / 59.2 |
| Long tail | 2.3 | 12.8 | 12.3 | | 2.0 |
| Verification through other machines | | 6.0 / 8.1 / 22.9 | 7.0 / 8.3 / 14.3 | | 10.1 / 13.8 / 18.5 |
| Wrong bytes | | 0 | 0 | Incomplete | 0 |
| `open` | | 3.0 s / 4.1 s | 3.0 s / 8.2 s | | 11 s / 16 s |
| `write` | | 44 ms / 0.9 s | 8 ms / 0.2 s | | 60 ms / 22 s |
| `fsync` and `close` | | 13 s / 26 s | 12 s / 39 s | | 1.3 s / 17 s |
| A put, on its server, at most | | 4 ms / 32 ms | 8 ms / 64 ms | 8 ms / 128 ms | 8 ms / 128 ms |
| A commit, on its primary, at most | | 32 ms / 8 s | 128 ms / 16 s | 128 ms / 8 s | 128 ms / 4 s |
| The ranks' waiting, in `open`; `write`; `fsync` | | 18; 1; 80% | 17; 0; 82% | | 20; 74; 6% |
| Client cores up to 90%: mounts; ranks; tunnel and kernel; idle | 1; 1; 5; 81% | 11; 8; 8; 57% | 8; 7; 7; 61% | 6; 11; 6; 59% | 6; 10; 6; 63% |
| Server cores up to 90%: servers; tunnel and kernel; idle | 3; 14; 67% | 13; 16; 60% | 10; 15; 62% | 9; 11; 68% | 10; 11; 68% |
| Disk busy up to 90%: median server machine; busiest | | 16; 40% | 15; 38% | 17; 39% | 20; 38% |
| TCP retransmissions; timeouts, in thousands | 155; 20 | 1,560; 491 | 1,760; 687 | 1,350; 468 | 1,260; 392 |
| Epochs | 67 | 70 | 73 | 112 | 47 |
| Writes that fell back to three copies | | 6% of the bytes | 15% | 15% | 9% |

The rest of each machine's time was withheld by its host. The drain of the first replacement ended 91 s after its start. 6,000 mounts started in 5.4 s.

**The machines mostly waited,** for three things.

1. *The metadata leader's messages.* With 32 ranks per mount, half of the 192,000 files existed after 50 s. A file cost 13 requests: 5.7 `get_attributes`,
   3.9 `mutate`, and 3.3 lookups. The leader answered 25,000 per second, with its busiest thread at 18%; its tunnel was the limit. Opens were also 63 to 74% of the restart read.
   Slabs added 104,000 `get_grantors`, 131,000 `report_size` and 50,000 invalidations, of which 6,400 timed out.
2. *The network,* in `fsync`. A put spends 4 ms on its server, and seconds on the way. All mounts send all their fragments at once, and lose ten times as many
   packets as the reference. Mounts took that for failed links, and sent 40,000 requests through relays.
3. *False verdicts.* Lost heartbeats and slow machines changed the map 70 times in a quiet checkpoint, and even during plain TCP. Each epoch refuses the puts in flight:
   431,000 refusals for 240,000 puts.

**The last mounts waited for one slower server machine.** They were spread over the client machines, whose first mounts had finished after 9 to 16 s. After 90% of the mounts had
finished, one server machine still received 659 MiB (497 MiB in the replacement), while its host withheld 44% (65%) of its time. Placement gives a slow server the same share as any other.
In the verifications, and with slabs, the last mounts were on the client machines with the most withheld time, 57 to 70%.

## The second table

Commit `75120c12`, one run, with the same sizes and steps on other machines. It has fewer metadata requests per file, fewer replacements of grantors, a detector that waits longer for
late heartbeats, and idle ranks without timers. Their gains were not measured apart. **These machines were faster:** their hosts withheld 7 to 12%, and **the limit is 14.4 s**, counted as above.
Compare the multiples, not the times. [Relief for slow holders](slow-holders.md) moved no fragment, because these checkpoints fit in the buffers.

| | Plain TCP | File per rank | The same, replacing 20 servers | Slabs | The same, replacing 20 servers |
|---|---|---|---|---|---|
| **Time; multiple of the limit** | **14.4** | **20.4; 1.4** | **31.0; 2.1** | **32.5; 2.3** | **43.6; 3.0** |
| The multiple in the first table | | 2.0 | 2.5 | Over 3.8 | 3.2 |
| Files are open | | 2.6 / 2.8 / 5.4 | 3.7 / 4.6 / 11.5 | 11.1 / 15.7 / 23.2 | 3.6 / 11.4 / 20.2 |
| Writes have returned | | 3.0 / 3.5 / 7.1 | 3.8 / 4.8 / 11.5 | 21.6 / 25.7 / 30.9 | 36.3 / 39.5 / 43.6 |
| Data is saved, and files are closed | 8.3 / 12.7 / 14.4 | 15.7 / 19.1 / 20.4 | 15.3 / 23.4 / 31.0 | 24.1 / 28.7 / 32.5 | 37.5 / 40.1 / 43.6 |
| Long tail | 1.8 | 1.3 | 7.7 | 3.8 | 3.6 |
| Verification through other machines | | 5.3 / 6.9 / 26.6 | 5.6 / 7.1 / 15.5 | 7.8 / 9.4 / 18.1 | 6.8 / 9.8 / 16.6 |
| Wrong bytes | | 0 | 0 | 0 | 0 |
| `open` | | 2.4 s / 2.8 s | 3.4 s / 8.8 s | 10 s / 16 s | 3.5 s / 18 s |
| `write` | | 72 ms / 0.7 s | 16 ms / 0.2 s | 16 ms / 7.3 s | 39 ms / 21 s |
| `fsync` and `close` | | 11 s / 17 s | 10 s / 23 s | 4.5 s / 16 s | 1.5 s / 26 s |
| A put, on its server, at most | | 4 ms / 64 ms | 4 ms / 32 ms | 4 ms / 64 ms | 4 ms / 64 ms |
| A commit, on its primary, at most | | 16 ms / 4 s | 32 ms / 8 s | 16 ms / 4 s | 64 ms / 8 s |
| The ranks' waiting, in `open`; `write`; `fsync` | | 16; 2; 82% | 26; 0; 74% | 39; 38; 24% | 13; 70; 17% |
| Client cores up to 90%: mounts; ranks; tunnel and kernel; idle | 1; 1; 5; 87% | 13; 1; 9; 70% | 9; 1; 7; 77% | 9; 1; 7; 74% | 10; 1; 7; 72% |
| Server cores up to 90%: servers; tunnel and kernel; idle | 2; 18; 73% | 13; 15; 64% | 10; 14; 70% | 20; 20; 50% | 16; 18; 55% |
| Disk busy up to 90%: median server machine; busiest | | 14; 88% | 13; 39% | 36; 54% | 28; 51% |
| TCP retransmissions; timeouts, in thousands | 169; 15 | 1,930; 648 | 1,780; 602 | 781; 263 | 2,570; 1,190 |
| Epochs | Under 16 | 22 | 51 | 53 | 75 |
| Writes that fell back to three copies | | 2% of the bytes | 5% | 13% | 21% |

The first drain ended 48 s after its start. With 32 ranks per mount, 116,000 of the 192,000 files existed after 50 s, at 6.9 requests each; that checkpoint was stopped.
The last writers again waited for server machines with 48 to 56% of their time withheld, and the last readers were on such client machines.
After the last checkpoint, `status` reported missing fragments. I did not find out why; its verification passed.

### What stands in the way of twice the limit

| Obstacle | Measurement |
|---|---|
| The leader's messages. At 128 ranks per mount, this is by far the largest | 2,300 files per second, so 768,000 files would take 330 s on this network. 12,000 opens of one file take up to 23 s |
| Packet loss, which mounts take for failed links, and which adds to the load | 44,000 to 115,000 `report_links` per checkpoint: as many as the leader's `mutate` requests, or more. 23,000 to 101,000 relayed requests, and 4 to 12% of the bytes sent again |
| Epochs in a checkpoint | 22 to 75 of them refuse 255,000 to 458,000 requests. With slabs, 13 to 21% of the bytes then become three copies, and the slowest 1% of the writes take 7 to 21 s |
| A slow server machine | In the replacement, one received 741 MiB after 90% of the mounts had finished. A put moves to a spare only after twice the time of its write's other puts |

## The third table

After the [changes for congestion](congestion.md) and [for a slow leader](slow-leader.md), and before puts survived an epoch. The sizes are the same, but a client machine has 4 vCPUs instead of 8.
Plain TCP took 15.3 to 16.4 s, files 27 to 31 s, and slabs 30 and 47 s; 4 of 7 checkpoints with slabs or many ranks were stopped. I did not alternate with the previous build, so I cannot say whether these changes or the smaller machines made
a quiet checkpoint slower than in the second table (1.7 to 2.0 times plain TCP, against 1.4).

| | File per rank, three runs | Slabs, three runs | 32 ranks, first run |
|---|---|---|---|
| Half of the mounts; 90% | 16 to 19 s; 23 to 28 s | 24 s, hung, 45 s; 25 s, hung, 46 s | 35 s; 44 s |
| Epochs (second table: 22; 53) | 0, 0, 0 | 0, 0, 30 | 11 |
| `report_links` (44,000 to 115,000) | 2,763, 648, 451 | 1,946, 34,880, 65,048 | 122,063 |
| Relayed requests (23,000 to 101,000) | 288, 35, 3 | 274, 5,350, 6,150 | 1,920 |
| Bytes with three copies (2%; 13%) | About 1% | 2 to 10% | 9% |

- **Verdicts remain on starved hosts.** In the runs whose load I have, they fell on servers whose hosts withheld about half of their time. Some were `partitioned`, and healthy again 2 to 20 s later.
- **With 32 ranks,** all 192,000 files were open after 12 s, where 116,000 took 50 s before. The leader's busiest thread was 24% busy, and the rest of the time went to the fragments.
- **The metadata leader is still taken for a failed one.** With 128 ranks, a member began to serve as the leader eight times in 75 s, and twice around the second run with 32 ranks. The leader's tunnel used
  nearly a whole core. I suspect that the members' own messages wait behind the clients'; I took no trace. Both checkpoints were stopped.
- **One slab checkpoint hung** at 98%, without an epoch. Nothing was sent for 62 s, until the ranks were killed. `status` named one running mount, whose report the leader had awaited for 64 s.
  The leader's counters show one replacement of the grantors from about 26 s. Its recall of all claims got 2,590 answers, and about 2,650 mounts then repeated `get_grantors`, which waits for the last one.
  That mount was therefore most likely in `release_claims`: waiting for its lease guards, the lease lock, or its writes. I suspect a guard that was held by a call which itself waited for the new grantors, but found no such path.
  The first table's stopped run may have been the same. The bytes that its verification missed were exactly those of the 143 machines whose ranks had been killed.

The records after the first replacement exceeded the size that I could copy, and I erased them before I noticed. From one client machine, I know that slabs took 29 s in a replacement and
files 26 s, and that its own verifications of those and of the first replacement passed. After a new start of the cluster, which followed the test of 1,000 servers, everything was slower, and ranks started up
to 11 s late; I did not find out why. The manual's replacement on new connections, its stopped slabs in a replacement, and its power loss are from then. A third replacement with files was cut short by my time limit.

## The fourth table

Commit `bd98fc88`, with [link grants](link-grants.md), damped verdicts, shared opens and [open metadata attempts](metadata-overload.md), but before the fix of the leader's restarts.
The machines are those of the second table. A mount writes 24 MiB through a buffer of 16 MiB, or 16 and 0.5 MiB with 128 ranks. Each cell is one run, in this order,
and release 0.4.0 ran afterwards on the same machines. The hosts withheld 5 to 14% of the time on average. **The limit is 18.9 s** (21.4 s beside the release), counted as above.

| | File per rank | Slabs | Slabs, replacing 20 servers | Slabs, 128 ranks | 768,000 files |
|---|---|---|---|---|---|
| **Time; multiple of the limit** | **22.3; 1.2** | **37.0; 2.0** | **25.6; 1.4** | **32.3; 2.6** | **28.5** |
| Release 0.4.0 | 36.0; 1.7 | 39.0; 1.8 | 50.5; 2.4 | Not run | Not run |
| Files are open | 2.1 / 2.5 / 2.9 | 6.0 / 6.6 / 9.4 | 4.9 / 5.8 / 8.4 | 5.1 / 7.2 / 10.7 | 9.6 / 15.4 / 22.1 |
| Writes have returned | 8.9 / 12.5 / 19.3 | 28.8 / 35.6 / 36.8 | 20.7 / 24.4 / 25.5 | 19.7 / 25.5 / 32.2 | 9.6 / 15.4 / 22.1 |
| Files are closed | 15.3 / 20.5 / 22.3 | 31.4 / 35.9 / 37.0 | 22.0 / 24.9 / 25.6 | 19.7 / 25.5 / 32.3 | 19.8 / 21.0 / 28.5 |
| Long tail | 1.8 | 1.1 | 0.8 | 6.8 | 7.5 |
| `open` | 1.8 s / 2.5 s | 5.6 s / 7.2 s | 3.9 s / 6.3 s | 4.4 s / 8.6 s | 8.6 s / 16 s |
| `write` | 52 ms / 7 s | 61 ms / 11 s | 65 ms / 5.2 s | 3.1 s / 18 s | 2 ms / 61 ms |
| `fsync` and `close` | 6.8 s / 19 s | 4 s / 26 s | 4.4 s / 14 s | 0.7 s / 18 s | 5.8 s / 12 s |
| The ranks' waiting, in those three | 14; 26; 59% | 17; 58; 25% | 20; 59; 21% | 25; 57; 18% | 58; 0; 42% |
| Client cores up to 90%: mounts; withheld; idle | 7; 11; 76% | 10; 10; 72% | 11; 9; 71% | 12; 13; 64% | 18; 10; 66% |
| Server cores up to 90%: servers; withheld; idle | 12; 10; 61% | 19; 12; 50% | 22; 7; 49% | 22; 14; 41% | 17; 9; 60% |
| Disk busy: median server machine; busiest | 21; 84% | 37; 58% | 41; 57% | 53; 68% | 28; 45% |
| Puts; writes and commits, in thousands | 362; 36 | 1,734; 394 | 1,529; 349 | 1,116; 585 | 0; 768 |
| New connections, in thousands | 471 | 1,360 | | 305 | 596 |
| Epochs; those of the release | 0; 176 | 0; 143 | 5; 206 | 0 | 0 |
| Coded bytes; those of the release | 100; 85% | 98; 92% | 99; 83% | 92% | |
| Bytes sent again; those of the release | 0.6; 5.9% | 0.6; 4.0% | 1.4; 6.1% | 0.6% | 0% |

The files and the slabs of the replacement were read back without a wrong byte. The last mounts were mostly on machines with a quarter to a half of their time withheld.
The quiet slabs were the first to use a connection to nearly every server, so they are no baseline for the replacement.

On 60 servers and 1,200 mounts, commit `86121c3c` and then the release ran once each, with the default buffer. Plain TCP took 7.9 and 6.6 s.

| Seconds: half / 90% / the last | `86121c3c` | Release 0.4.0 |
|---|---|---|
| Files on new connections | 6.3 / 7.7 / 9.7 | 5.4 / 6.0 / 8.4 |
| Files | 4.6 / 5.8 / 7.6 | 6.0 / 6.7 / 12.2, with a start up to 2 s late |
| Their read | 3.2 / 3.8 / 8.3 | 2.9 / 7.0 / 14.4 |
| Slabs | 7.5 / 8.0 / 8.1 | 6.9 / 8.0 / 9.4 |
| Slabs, 128 ranks | 6.5 / 8.2 / 9.6 | 22.7 / 30.3 / 30.9 |
| Their read | 3.6 / 4.3 / 7.0 | 2.2 / 3.7 / 7.8 |
| 153,600 files | 3.9 / 4.4 / 6.6 | 2.8 / 7.9 / 8.9 |
| Files, replacing 4 servers; epochs; the rest of the drain | 5.0 / 5.4 / 7.9; 3; 8.4 | 6.4 / 7.0 / 9.2; 19; 3.3 |
| Files at 200 Mbit/s, where plain TCP takes 23.6 / 26.1 / 39.5 | 27.3 / 30.4 / 45.1; no epoch, all coded, 6.8% sent again | Not run |
| Their read | 23.3 / 25.2 / 35.1; 1.19 times the bytes, 9 false link failures | Not run |

On one machine, commit `27d465f5` alternated three times with the first version and, on another and busier machine, with the release (`benchmarks/compare_checkpoints.py`).

| MiB/s: minimum / median / maximum | `27d465f5` | `122a1c8` | `27d465f5` | Release 0.4.0 |
|---|---|---|---|---|
| Files | 4,476 / 4,496 / 4,686 | 1,059 / 2,676 / 2,709 | 3,800 / 4,545 / 4,581 | 3,727 / 3,733 / 4,091 |
| Their read | 5,093 / 5,166 / 5,697 | 5,741 / 6,012 / 6,618 | 5,127 / 5,189 / 6,113 | 4,761 / 5,026 / 5,475 |
| Slabs | 1,560 / 1,583 / 1,646 | 567 / 815 / 818 | 1,304 / 1,578 / 1,623 | 1,329 / 1,377 / 1,540 |
| Their read | 2,476 / 2,508 / 2,548 | 730 / 2,212 / 2,352 | 2,255 / 2,629 / 2,631 | 1,400 / 1,558 / 1,762 |

The host delayed the release's runs more than those of the new commit, so the last two columns show no slowdown, but no reliable gain.

### What stands in the way

| Obstacle | Measurement |
|---|---|
| Short puts. Slabs are cut at the ranks' boundaries | They need 4.8 times the puts and 11 times the commits of files, and the servers' cores and disks are about twice as busy |
| New connections, each with a handshake and a round trip for its grant | The first slabs opened 1.36 million, and took 37 s; the next took 26 s despite a replacement. On 60 servers, a first checkpoint is 15% slower than the release's |
| One metadata leader | The 12,000 opens of a checkpoint take 2 to 6 s. With 768,000 files, its busiest thread is 56% busy and the median `mutate` takes 2 s; [its applies alone need 7.7 s](metadata-overload.md) |
| Appends and restart reads on one machine | Not worked on. The read of files has 0.86 times the rate of `122a1c8`. Appends ran at 613 to 851 per second, and at 546 to 776 in the release |

## Growth from 12 to 48 servers

The first table's commit, with each server on its own machine of 2 vCPUs, and one client machine of 4 vCPUs with 20 mounts for each server. A mount has 2 ranks and
writes 32 MiB. Cells are the seconds until the last mount had finished, one for each run. No verified byte was wrong.

| | 12 servers, 240 mounts | 48 servers, 960 mounts | Growth, of the linear one |
|---|---|---|---|
| Plain TCP | 5.7; 6.5 with two connections at once | 7.5, 8.8 | 65 to 76% |
| File per rank, on new connections | 11.8 | 15.9 | 74% |
| File per rank | 8.3, 8.4 | 9.5, 11.4, 13.6 | 73% for the median |
| Its rate, of the best of plain TCP | 69% | 66% for the median; 55 to 79% | |
| Slabs | 16.1 | 16.1 | 100% |
| File per rank; slabs, with a replacement of 3 servers after 2 s | | 13.3; 19.4 | |
| The end of those drains, from their start | | 29; 71 | |
| File per rank, with one server's power loss after 2.2 s | | 9.9 | |

Throughput grows as plain TCP does, and misses the goal of 85% of it. A replacement cost 17% and 20%, and the power loss nothing; both are within the
spread of the quiet runs. Slabs take 1.4 to 1.9 times as long as files: they need 360,000 puts and 61,000 commits instead of 80,000 and 7,800, and the servers' cores are then 74% busy.

## Attempts on the network's tail

- *A limit of 1 s on TCP's retransmission timeout* (`net.ipv4.tcp_rto_max_ms`, on the clients), alternated with the default on 48 servers. The long tails were 0.8, 0.5, 0.4 and 0.2 s,
  against 3.3, 0.4, 8.6 and 1.3 s, and the median mount did not change. On the servers, it gave restart reads of 5.5 to 10.1 s, against 6.2 to 14.7 s earlier, without alternation.
  The program could set it for each socket from Linux 6.15. I left it out: without backoff, 240,000 stalled connections would retransmit 14 GB/s on this network, more
  than it delivers, and I have not measured that size with it.
- *CUBIC instead of BBR* gave plain TCP 14.7 s instead of 13.8 s on 12 servers, in one run each.
- *A window over all of a client's puts* was my first idea, because plain TCP needed 39 s without one and 14 s with it. On those 12 servers, epochfs took 13.9 to 18.8 s without a window:
  its spares and new connections already remove that tail. I did not build it.
- *TLS resumption* was the earlier guess for the first checkpoint. That one takes 3.4 to 4.5 s longer here, which at the full size is paid once, and not in proportion to the data.
  I did not build it.

## 1,000 servers

The question was how long the sessions take to connect to 1,000 servers, and how long an epoch stalls writes there. The leader's 20,000 descriptors allowed 15,000 mounts.
They ran on 50 machines, and the servers on 32, with 8 vCPUs each. This is one run, of the first table's commit.

| | Result | Goal |
|---|---|---|
| All mounts start at once, and are mounted: half / 90% / the last | 9.2 / 12.2 / 19.6 s | 30 s |
| A write of 4 KiB with `fdatasync`, by ten mounts while the others are idle: median; longest | 89 ms; 0.54 s | |
| The longest one when 20 servers are replaced, in 9 epochs | 2.6 s | 1 s |

A checkpoint of all those mounts did not run, because the harness's barrier could not name 1,000 servers. I have not profiled the stall.

With the third table's build, the last mount took 27.7 s, and the longest writes in two replacements 7.5 s and 1.4 s.
