# Metadata: a journaled write-back cache over redb

## Problem

The service must create 100,000 files per second in one directory, keep its memory bounded with 10 million files, and
change its leader in seconds. Applying commands is serial, so a create and its close may take 10 µs together.

## Options

| Option | Outcome |
|---|---|
| Everything in memory, with streamed snapshots | The first plan; not built. Memory would grow with the files, and the Raft crate's snapshots are copies of redb tables |
| One redb row write per change | Not built. Entries are ordered by name hash, so each create would copy a 4 KiB page, and slots and handles would each add B-tree writes |
| Rows in a write-back cache, one journal record per transaction, sweeps in key order | Chosen |
| A partitioned namespace | Not built. It does not help one directory without splitting directories too. Inode IDs reserve the bits |

Entries are keyed by a keyed hash of the name. One index then serves lookups and listings, and cookies are stable.

## Steps

The first three rows were measured on a machine with a load average of 70 to 110, one run each, so only their CPU times
say anything, and those only roughly.

| Change | Result |
|---|---|
| First version: one task, timer and channel per mutation | Leader about 60 µs of CPU per create and close, follower about 12 µs (200,000 files) |
| The proposer sends the replies; rows that are removed before a sweep leave the cache; 64 MiB instead of 32 MiB between sweeps | Leader 28 µs, follower 15 µs (400,000 files). The three were not measured separately |
| `serialize_with_flavor` instead of `to_extend` | `to_extend` was 5.5% of a follower's profile. Not timed by itself |
| The sweep runs on a second thread while the next commands execute, at an even rate | Idle machine, alternating, 768,000 files: 70,100, 82,200, 88,500/s before; 93,300, 88,700, 89,700/s after. Slowest create 188 to 306 ms before, 123 to 130 ms after. Deletes 98,600 to 102,900/s before, 110,900 to 113,200/s after |
| Up to 32 entries in flight while 256 changes wait | Reverted. The guess was that one transaction applies all four entries and then waits for the next commit. Alternating, 300,000 files, load average 120 to 140: 37,700, 33,300, 28,400/s before; 34,500, 28,000, 25,600/s after. The builds also differed in other commits; it is worth repeating on an idle machine |
| Commands change only memory; a transaction every 20 ms stores their record and a step of the sweep. It replaces the second thread | Idle machine: 93,000/s on tmpfs and 96,000/s on disk, one run each. No gain by itself, but no response waits for redb |
| 8 entries in flight instead of 4 | 101,000/s; 100,000 and 101,000/s in two more runs that also pipelined replication. 16 entries gave 96,000/s. An entry counts until its replies are sent, so four left gaps |

A follower's profile at 2 million files, before the parallel sweep: commands 47% (a third of that is the B-tree lookup
that finds a new name absent), B-tree writes 32%, commit 5%.

## Wrong guesses

- The sweep was expected to be negligible. With 2 million entries a sweep has only a few rows for each leaf, so it is
  close to one page copy per create again.
- 6,000 clients that connect at once were expected to stress the state machine. They never reached it. Their TLS
  handshakes filled the run queue and the leader lost its term; the search for the leader then opened connections to all
  five members, and no run finished within 60 s. At most 32 handshakes are now runnable, and the search slows down with
  each silent member. A limit of 4 kept the leader but was too slow on a loaded machine. The clients now connect in 15 s;
  what bounds that is not known.

## Stalls

After the 768,000-file run, one create through a mount took up to 150 ms on tmpfs and 690 ms on disk. Two things ran every
5,000 entries and blocked commits: the sync of the state database, and the transaction that purged 5,000 large entries from
the log. The first now runs beside the commands, and each transaction of the log removes at most two purged entries for
each one that it adds. The slowest of 40,000 such creates then took 18 and 20 ms on tmpfs, and 107 ms on disk (one run). The
two changes were not measured separately.

## A margin over 100,000 creates per second

The margin was 1% at 768,000 files, and directories of 2 million files missed the target. Quiet 32-core virtual machine,
tmpfs, 2 million files, three alternating runs. Each row includes those above it.

| Version | Creates per second |
|---|---|
| With the request threads of [commit-latency.md](commit-latency.md) | 89,400, 94,000, 94,700 |
| One map of cached rows for each kind, values overwritten in place, swept rows in one buffer | 95,500, 97,000, 98,300 |
| 256 MiB instead of 64 MiB between sweeps | 100,100, 107,500, 109,000 |
| One thread that applies and one that stores, instead of the blocking pool | 118,200, 119,400, 118,700 |

I had expected most from the maps, and nothing from the threads. The pool gave each batch to another thread, so the work
probably ran with cold processor caches. The longer journal costs memory, and time at a start.

The applying thread is now busy for 80% of the time, or 6.8 µs per create. About a quarter of that searches the cached rows,
and a fifth finds a new name absent in the B-tree.

| Considered | Why not |
|---|---|
| Huge pages for the heap | 7% less time for applying, in one run. The allocator has them off for the storage servers' memory limit |
| A Bloom filter of the stored names | Not built. It must be rebuilt at each start, and either grows with the files or fills up |
| A hash map for the cached entries | Not built. Listings and sweeps need their order |

## Still open

- Both runs of the `scale` scenario with this design had a busy host, and missed the target: 97,000, 83,100, 97,600, 96,900
  and 99,300 creates per second for the five directories, and 95,300, 72,500, 64,600 and 61,000 for four. The second host
  was also a third slower at 768,000 files. Whether a quiet one meets the target at 10 million files is not known.
- On a disk, one create after the deletion of 768,000 files waits 360 to 540 ms, in six of seven runs. I suspect the next
  sync of the state database, which the five members run on one device at once. It was not profiled.
