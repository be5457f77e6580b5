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

A holder reads and sends whole blocks, so two ranks whose slabs meet inside a block each paid for it. For coded data, the cache now keeps whole
blocks. Ranks on different clients still each read the block; avoiding that would need smaller checksummed units on the disks.

**Tests.** The scenario `readers_beside_writers` fails without `CachedVersion`.
