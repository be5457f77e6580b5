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

## Still open

- Through mounts the limit is latency: a lookup takes 0.5 ms and a commit 1.3 ms on an idle virtual machine whose
  thread wake-ups cost 50 to 100 µs each. The kernel serializes creates per directory and mount. Three times the best
  peer needs creates that return before their commit, which needs an exclusive lease on a directory, and four mounts in
  one directory cannot have one.
- After the 768,000-file run, one create through a mount took up to 150 ms on tmpfs and 690 ms on disk. The likely cause
  is the sync of the state database every 5,000 entries, which blocks applying. That was not confirmed.
