# The store's layout and I/O

Figures are from `crates/store/examples/benchmark` on a quiet 32-core virtual machine, three runs each, unless a load
average is given.

## Layout

The problem: one server must take 20 GB/s, a commit must be atomic, and a reused segment must never replay old records.

| Option | Why not, or why |
|---|---|
| One log with headers and payloads together (not built) | One sync per commit. But one file's inode lock limits it to one writer (2 GiB/s on tmpfs, see below), recovery must tell records from file data and from a segment's earlier use, and headers break the alignment that direct I/O needs |
| One journal per directory (not built) | Independent syncs. But a group is tied to a directory, and deletions and log positions need coordination |
| **Raw segments, one journal** | Payloads are written in parallel and never parsed. It costs two syncs in sequence: one 8 KiB commit takes 0.8 to 0.9 ms on the disk |

A checksum cannot tell a torn last frame from one with a flipped bit, and dropping the latter loses saved data. Each
frame is therefore written twice in one system call. With 1 MiB extents all metadata together adds 0.05 to 0.07%.

The copies were first padded to 512 bytes, so both usually shared a 4 KiB sector with each other and with the next
frames. A test that destroys one sector then lost synced commits without an error. Padding both copies to 4 KiB would
double the cost of a frame. Only the second copy now starts a sector, and the next frame follows it directly: a small
frame takes 4 KiB, and a later write never touches its first copy. Small payloads still share sectors. Damage to them is
detected and repaired from another member.

Writers per directory, on tmpfs:

| Writers | 1 | 2 | 4 | 8 | 16 |
|---|---|---|---|---|---|
| GiB/s | 0.3, 2.0, 2.0 | 3.8 to 4.1 | 7.5 to 7.6 | 12.1 to 12.8 | 19.0 to 19.9 |

The last column is from the next commit, which turns direct I/O off on tmpfs. On the disk, 4 writers reach 2.3 to 4.3
GiB/s, no less than 16, at 0.09 instead of 0.14 CPU s/GiB. 16 remains the default, for faster devices. Four directories on
one file system gain nothing (disk 2.2 to 3.4 GiB/s, tmpfs 13.1 to 14.6); separate devices were not available.

## Direct against buffered I/O

The guess was that buffered I/O wins, because a plain `O_DIRECT` test on this disk was slow. The cause was the test's 4 KiB
pages, which split each request. Received payloads are now in huge pages, and direct I/O wins:

| Disk | Direct | Buffered |
|---|---|---|
| Write, GiB/s | 2.4 to 2.8 | 1.8 to 2.3 |
| Write, CPU s/GiB | 0.13 to 0.14 | 0.58 to 1.00, without the kernel's writeback threads |
| Write at a load average of 68 (one run) | 4.3 GiB/s, 0.16 CPU s/GiB | 1.8 GiB/s, 4.4 CPU s/GiB |
| First read, GiB/s | 3.8 to 4.0 | 3.4 to 3.8 |
| First read, CPU s/GiB | 0.30 to 0.33 | 0.96 to 1.05 |
| Second read, GiB/s | 3.2 to 3.3 | 13.7 to 17.2 |

Purely direct reads would never cache the fields that analysis jobs read again and again. Each extent therefore has a bit
per block, and only a repeated read fills the page cache. The price is the last row: hot data comes from the disk twice.
`storage.direct_io = false` keeps the other design.

The first read that hits the page cache costs 1.6 to 2.1 CPU s/GiB, and later ones 0.5 to 0.6, on the disk and on tmpfs.
The kernel's promotion of each page to the active list would explain that; it was not profiled.

## Threads against io_uring

First with fio: 2 GiB in 1 MiB writes to 16 files, then `fsync`, at a load average of 114.

| | 16 threads | One io_uring, depth 16 |
|---|---|---|
| Disk, direct: GiB/s | 2.8 to 3.4 | 2.5 to 2.6 |
| Disk, direct: system CPU s/GiB | 0.07 to 0.12 | 0.04 to 0.09 |
| tmpfs: GiB/s | 4.3 to 5.4 | 1.1 to 1.4 |

Commit 70713d9 then built it into the store, with one ring per directory for segment writes and syncs, and 8ecf31a removed
it. A whole cluster on an idle 8-vCPU machine with ext4, 1 GiB checkpoints through mounts, six alternating runs:

| | MiB/s | CPU s/GiB, median | 47,008 B shared records, MiB/s |
|---|---|---|---|
| Threads | 645, 524, 628, 662, 547, 571 | 7.5 | 81 to 156 |
| io_uring | 584, 519, 532, 477, 525, 628 | 7.9 | 72 to 142 |

The ring's writes were marked asynchronous, so the kernel ran them and the syncs on its own threads: the thread changes
only moved. Threads stay.

## Reuse of free segments

The pool was emptied 15 s after the last write, so a real checkpoint interval never used it. With a pool that takes a
whole checkpoint, against none, on an idle 8-vCPU machine (three clusters, each with three deletions and checkpoints):

| MiB/s, min / median / max | No reuse | Reuse |
|---|---|---|
| ext4 | 478 / 570 / 696 | 728 / 801 / 952 |
| tmpfs | 861 / 1,060 / 1,246 | 1,015 / 1,271 / 1,370 |

It is `storage.keep_free_segments`, and off by default, because `rm` would otherwise not return space to a file system
that other programs share. It does nothing for the comparison with the peers, whose checkpoint follows no deletion.

## Thread changes

Waking a thread costs about 50 µs on these machines, and a commit passed through three blocking threads. On tmpfs no
operation waits for a device, so short ones now run on the calling thread. By itself, that cut one 8 KiB commit from 246
to 79-95 µs, and its CPU time from 335 to 88-105 µs. Reads that the page cache can serve (`RWF_NOWAIT`) also stay on
the calling thread; that change was not measured by itself.

## Restart

Restart reads the index and no payload: 0.01 s for 2 GiB, and 0.04 to 0.07 s for 20 GiB. It is linear in the extents, at
0.8 to 0.9 µs each, and a full-size server has millions. Snapshot frames now load in parallel, and the journal, whose replay
is serial, is limited to a quarter of the snapshot. Together that took 6,000,000 extents from 7.3 to 5.0 s (one run each,
at a load average of 105, so the gain on a quiet machine is unknown).

The index takes 241 to 258 bytes per extent: a shared entry, and its slots in two B-trees. A server with 19 TB in 1 MiB
extents needs about 6 GB. Checksums stay in the index although they are a fifth of that, because a checksum beside its
payload cannot detect a lost write to a reused segment.

## Memory

Under `bench cycle --interval 0`, servers with a limit of 256 MiB peaked at 759 to 785 MiB. The guess was the buffer
pool, which may keep 512 MiB of unused buffers. `smaps` showed the pool at about 30 MiB and the allocator's arena at 557 MiB, nearly all in huge
pages, with 522 threads: every read that missed the cache took a blocking thread, and each thread's heap touched new huge
pages. With at most 64 blocking reads per directory and without huge pages in the allocator, the same run peaked at 161
to 183 MiB. The two changes were measured only together.

## Write amplification

`write_bytes` in `/proc/PID/io` put the cycle at 80% full at 1.27 times three copies, although nothing was compacted. The
block device's own counter gave 1.02 for the same cycle. The kernel probably charges a whole large folio whenever a journal
frame dirties it. `benchmarks/measure-storage-server` therefore reads the device's counter.

## What the tests found

- A snapshot on a full file system started an empty journal file, which left no room to log the deletion that would have
  freed space. A journal file is now preallocated before it replaces the previous one.
- After a deletion from a full store, compaction stopped as soon as the available space reached half of the garbage, so
  the next writer got `ENOSPC` although its data would fit. It now continues until space is plentiful.

## Open

A single 20 GiB write to the disk ran at 0.8 to 1.1 GiB/s, at an unchanged 0.14 CPU s/GiB, while the 24 GiB cycle, which
reuses 8 GiB, kept 2.1 to 3.1 GiB/s. The host's allocation of new disk blocks is the suspect; no control run confirms it.

In the cluster's cycle at 80% full, the speed fell by 18 to 22% over 64 checkpoints, on two machines. The deletions start
at the eighth, and the largest step came after the 32nd. Nothing suggests compaction, with 1.02 bytes written per byte. The
disk was not probed during those runs, so its own slowdown is not ruled out.
