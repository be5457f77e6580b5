# Cached data across `close`

## Problem

An analysis job opens a file, reads one field of 130 KB, and closes it. The cache belonged to the lease, so each pass read the field again.
Python's buffer has the size of `st_blksize`, 1 MiB, and its second read started the read-ahead. For 20 passes over 50 fields, the servers
sent 8.5 bytes per byte in the first pass, and 170 in all (`benchmarks/measure_reads.py --only reopen`).

## Options

| Question | Option | Result |
|---|---|---|
| How does data outlive `close`? | Keep the handle for a while | Not built. A paused client would block the writers of files that it has closed |
| | Tag the entries with the data ID, generation, size and change time | Chosen. The next lease's reply has those, so it costs no request |
| Can the tag repeat with other bytes? | An evicted writer's bytes could stay without a new change time | From version 4, the eviction raises it. Before that, nothing is kept |
| | A restore of the namespace | It ends all sessions, so the tag includes the session |
| A client's own writes | They replace the tag by one of the lease | The data is dropped with that lease |
| A scan would evict everything | Evict what it has consumed, but remember the ranges | The second scan of a file that fits stays cached |
| `st_blksize` | 64 KiB for all files | Not built. Buffered writers would make 16 times as many calls |
| | 64 KiB while the file has no writer | Chosen |

The servers now send 1.55 bytes per byte in the first pass, which are the fields' whole blocks, and nothing in the other 19.

## Blocks that ranks share

A holder reads and sends whole blocks, so two ranks whose slabs meet inside a block each paid for it. For coded data, the cache now fetches and keeps whole
blocks of the file. A slab's extent can start at any offset, so that costs a little where the neighbour is on another client.

| Restart of 16 ranks on 4 mounts and limited disks: bytes sent per byte, one run | Before | Whole blocks (chosen) | Only after two strided readers have touched |
|---|---|---|---|
| Slabs, neighbours on the same mount | 1.16 | 1.06 | 1.16 |
| Slabs, neighbours on other mounts | 1.15 | 1.20 | 1.13 |
| Interleaved records, neighbours on the same mount | 1.70 | 1.80 | Not measured |

The first row now runs at 84% of a file per rank instead of 74%, and the second at 73% instead of 75%. The last column is part of the reverted commit of the
[cached reads](cached-reads.md). It gains nothing in the first row, probably because it widens only prefetched records; applying its test to every request was not tried.
The widening now [follows the descriptors](shared-restart.md).

**Tests.** The scenario `readers_beside_writers` fails without `CachedVersion`.
