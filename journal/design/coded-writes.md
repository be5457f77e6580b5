# Coded writes: parity first, copies later

## Problem

Where servers are the limit, the checkpoint ran at 76 to 90% of what three copies allow, so tuning could not double it. A
plain TCP program with `fdatasync` took 7.3 to 9.7 s for three copies of 2.8 GiB, and 2.3 to 3.3 s for 8+2 fragments. The
promises need two tolerated losses at every moment, but three copies only after a drain.

This entry covers the put, the commit and the store. See also `coded-reads.md`, `coded-conversion.md`, `coded-reports.md`
and `coded-write-verification.md`.

## Result

12 servers, no encryption, builds alternated, every byte verified. The single machine had a load average of 40 or more on
32 cores, so only its rows with limited disks are reliable.

| Setting | Coded | Release 0.1 |
|---|---|---|
| 100 MiB/s per server, 1 MiB extents: checkpoint in MiB/s (limits 960 and 400) | 842, 908 | 340, 332 |
| Bytes on disk per byte | 1.26 | 3.01 |
| Restart read | 1,146 | 1,175 |
| Restart read without two servers | 968 | 806 |
| The same with 4 MiB extents: checkpoint | 711, 770, 583, 805, 774, 880 | 318, 325, 322, 339, 321, 337 |
| Restart read | 1151, 1144, 1094 | 1162, 1147, 1150 |
| Restart read without two servers | 489, 491, 473 | 751, 888, 851 |
| Separate machines, 48 clients, irregular 2.25 GiB: slowest client in s | 2.27, 3.40, 2.53 | 6.17, 4.93, 6.52 |
| Restart read in s | 1.85, 1.26, 1.09 | 1.20, 1.28, 1.38 |
| tmpfs, 1 MiB extents: CPU s per GiB written | 5.05, 4.34 | 7.75, 6.43 |
| CPU s per GiB read | 3.03 | 2.29 |
| One ext4 disk for all servers, 1 MiB extents: checkpoint in MiB/s | 606, 656 | 557, 658 |
| Restart read | 895 | 2,543 |

The last two rows show no gain, and a slower read. Their fragments had only 128 KiB, and they have not been repeated with
whole stripes or on an idle machine.

## Decisions

These were chosen by reasoning, and their alternatives were not built.

- **A fragment is synced before it gets a log position.** A record enters the journal only after all earlier payloads, so
  fragments that were logged like extents would delay every commit. A crash between the two steps leaves only garbage.
- **Fragments are indexed under their write's group,** also on a server that is not a member. Deletion, snapshots and
  inventories then use the existing lock and position of the group.
- **A put with an old epoch is stored, and then refused.** Retaining it in memory, as for replicated writes, needs a copy, a
  budget and a timer. The price is that the client learns the new epoch one queue later.
- **Each range of a write is its own extent, and they share the descriptor.** The index needs no new case for overwrites.
  Records name the previous descriptor, because 1,024 ranges would otherwise store it 1,024 times.
- **Spares exist from the start.** A drain of one of 12 servers touches 10 of 12 writes in flight, and all of them would be
  sent again in three copies.
- **A reservation counts as stored, and a fragment does not.** Drain admission thus still sees three equal copies.

## The put window

A holder lets puts queue for 20 ms. A wider window gained nothing on separate machines: 2.54, 3.42 and 2.33 s with 60 ms and
at least 16 puts in flight.

## Several directories

12 servers with 8 directories of 12 MiB/s each. The limit is 922 MiB/s, or 864 with one directory per server at half speed.

| Store | Checkpoint, MiB/s |
|---|---|
| One sync stream, rotation by free space, at least 4 puts in flight | 441, 464 |
| One stream per directory, shortest queue, at least 3 puts per directory | 870, 838 |
| The same with 2 puts per directory | 828, 843 |
| 3 puts per directory, and one directory at half speed | 806, 782 |

A fragment of 512 KiB takes 42 ms on such a disk, which exceeds the window's target. The window therefore stays at its
minimum, and four puts can use only four of eight disks. The three changes were measured only together.

## Wrong guesses and open problems

- **2.08 bytes per byte on ext4** looked like write amplification of the journal. `write_bytes` in `/proc/PID/io` charges a
  whole large folio whenever one is dirtied: in a small program, a synced write of 4.5 KiB counted 167 KB on average. The
  device's own counters have not been measured.
- **240 mounts on 48 machines** took 3.6 to 4.3 s for 2.8 GiB, and `plain_replication.c` with the same traffic 1.6 to 2.8 s.
  A sampled server's processors were mostly idle. Neither the replacement of slow connections (4.1 and 4.4 s without it)
  nor the put window (4.1 and 5.0 s when also widened to 200 ms and 64 puts) is the cause, which is still unknown.
- **In the first checkpoint of those mounts,** only 56 to 62% of the bytes were coded. We suspected fallbacks during the burst
  of handshakes, but 60 local mounts lost 9% without any fallback. Exactly those that had loaded their map before the servers
  were added replicated their first writes. A write now waits for its route before it selects holders.
- **With 4 MiB extents,** the restart read without two servers ran at 0.43 of the healthy one, instead of 0.84. The checkpoint
  reached 61 to 92% of its limit, at a load average of 76 to 97, instead of 88 to 95%. Neither has been profiled.
