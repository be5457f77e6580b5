# Writes to a shared file

## Problem

A `write` that has returned must be visible to every client, and ordered before their later writes. The first design did
that by waiting until three servers had received each write to a shared file. The kernel allows one extending write per
inode and mount, so 4 mounts had 4 writes in flight: 1.25 ms for each 47,008-byte record, on a machine that was 77%
idle. Interleaved records reached 188 MiB/s, against 2,818 for one file per process.

## Options

| Option | Result |
|---|---|
| Buffer until `fsync`, `close` or unlock | 4.6 times faster, but programs that order their writes with barriers get corrupt files. Kept as the switch `buffer_shared_writes` |
| Buffer everything, and order overlaps by timestamps | Not built: a client's wrong clock would change data |
| Claims on the storage servers | Not built: they would have to survive every configuration change |
| Claims only below the known size, so that `stat` needs no client | Not built: interleaved writers are always at the end of the file |
| Replicated claims in the metadata service | Not built: a log commit for each claim |
| **Claims in the metadata leader's memory** | Chosen. The default semantics stay, at 92% of the switch's speed |

While all handles of a file are for writing, they have the lease `Range`, and a client may buffer the writes inside its
claims. Anything else that touches the data first ends all `Range` leases, which is the first design again.

- A claim is a pattern: offset, record length, stride and end. A list of intervals would need 5 billion entries for a
  240 TB checkpoint. Two patterns with the same stride are compared in constant time.
- A sequential writer claims 4 times what it has written, and a strided one 64 times. The leader shortens a claim at the
  next one of another client, and recalls claims that a waiting write needs, so a wrong prediction costs only time.
  16 ranks made 86 claims for 5,700 interleaved writes, and 128 ranks 915 for 11,400 writes in segments.
- Nothing is replicated but the lease type. A new leader does not know the claims, so it grants none on those files.

## Measurements

32 cores, 6 servers on tmpfs, 4 mounts, 16 ranks; MiB/s, median and range of 3 alternating runs of the commits before
and after `adf351b`. Every byte was verified.

| Workload | Before | With claims | Before, with the switch |
|---|---|---|---|
| `benchmarks/run-scenarios`, one file per process | 2,818 (2,341 to 2,872) | 2,852 (2,842 to 2,967) | |
| The same, segments | 1,226 (1,139 to 1,332) | 2,246 (2,230 to 2,316) | |
| The same, interleaved | 189 (186 to 191) | 743 (720 to 780) | |
| `epochfs bench checkpoint`, one file per process | 2,925 (2,517 to 3,056) | 2,854 (2,802 to 2,898) | 2,784 (2,575 to 2,865) |
| The same, segments | 1,639 (1,560 to 1,692) | 2,731 (2,657 to 2,744) | 2,522 (2,402 to 2,657) |
| The same, interleaved | 204 (187 to 222) | 854 (831 to 867) | 931 (919 to 964) |
| Library, one file per process | 3,270 (2,808 to 3,332) | 3,304 (3,153 to 3,376) | |
| Library, segments | 2,652 (2,430 to 2,788) | 3,082 (3,032 to 3,257) | |
| Library, interleaved | 783 (771 to 821) | 1,494 (1,437 to 1,578) | |

The gain should grow with the network's round trip. Neither that nor the case of 16 mounts was measured here.

## A quadratic wake-up that claims exposed

With claims, thousands of 720-byte writes to one stripe are in flight at once, and they ran at 2 MiB/s. The profile of the
storage servers was almost all `notify_waiters` and task switches. The tasks that accept a member's records run out of
order, and every append woke all that waited for their predecessors. Now an append wakes only its successor.

16 library ranks, 16 MiB in all, 3 alternating runs on a machine with a load average above 100:

| | Before | After |
|---|---|---|
| CPU seconds of the storage servers, with verification | 18.3, 26.7, 49.2 | 2.9, 3.8, 3.8 |
| Seconds for the write | 5.5, 9.0, 9.8 | 0.7, 1.1, 0.9 |

Records of 47,008 bytes did not change (7.8 to 8.8 CPU seconds for 512 MiB before, 8.2 to 8.5 after).

## Reading the file back

A restart from interleaved records also cost a round trip each: 676 MiB/s on the idle machine, against 6,185 for segments.
The stride detector of the claims now drives the read-ahead too. It prefetches up to 32 records, or the whole span if the
stride is at most one block. 16 ranks on 4 mounts, MiB/s in 3 alternating runs, with a load average near 190, so only the
ratios mean anything:

| Record size in bytes | Without | With strided read-ahead |
|---|---|---|
| 47,008 | 126, 41, 126 | 220, 262, 304 |
| 720 | 4, 2, 3 | 20, 15, 23 |

## One request for a stripe's records

Each strided record was one request, two replication messages and three log records. A write now has up to 1,024
*fragments* within one stripe. They share a version, which the store and the backfill already allowed, because
reclamation cuts an extent into fragments too. A run of 256 KiB or more stays alone, for direct I/O.

Idle machine, 32 vCPUs, 6 servers on tmpfs, 16 ranks. One binary with temporary switches; three alternating runs, as
min / median / max MiB/s and median CPU s/GiB. The 47,008-byte rows through mounts use `benchmarks/workload.c`, and the
others `epochfs bench checkpoint`.

| Records | One request each | Fragments | And 4 MiB per flush |
|---|---|---|---|
| 47,008 B, 4 mounts | 744 / 762 / 785; 18.4 | 776 / 787 / 796; 13.7 | 814 / 851 / 899; 10.8 |
| 47,008 B, 16 mounts | 1,215 / 1,333 / 1,384; 15.8 | 1,961 / 1,971 / 2,053; 12.1 | |
| 47,008 B, 4 library clients | 1,506 / 1,527 / 1,550; 14.8 | 2,533 / 2,629 / 2,720; 9.9 | 2,621 / 2,746 / 2,820; 9.4 |
| 47,008 B, 16 library clients | 1,270 / 1,277 / 1,291; 14.7 | 1,828 / 1,835 / 1,861; 10.7 | |
| 720 B, 4 mounts | 16 / 17 / 19; 490 | 23 / 24 / 24; 201 | 24 / 25 / 27; 192 |
| 720 B, 16 mounts | 36 / 40 / 44; 355 | 67 / 73 / 81; 156 | |
| 720 B, 4 library clients | 53 / 59 / 66; 305 | 237 / 256 / 262; 43 | 235 / 241 / 257; 41 |
| File per process, 4 mounts | 3,427 / 3,474 / 3,884; 8.3 | 3,561 / 3,591 / 3,680; 8.2 | 3,426 / 3,448 / 3,467; 8.5 |
| File per process, 16 mounts | 2,871 / 3,073 / 3,304; 7.8 | 3,088 / 3,151 / 3,201; 7.6 | |

- With 16 mounts, the records rose from 43% to 63% of the file-per-process rate. The target is 50%.
- The larger flush did not help contiguous writes, so it applies only when the buffered bytes cover less than half of
  their span.
- Sending 47,008-byte chunks with `vmsplice` gained nothing (825 / 830 / 892 MiB/s against 814 / 851 / 899).
- Sixteen library clients are 7% slower than sixteen mounts. The benchmark starts them for each run, so their time
  includes the connections to the storage servers and the first use of their buffers; I did not separate that.

## The kernel's inode lock

Fragments removed a quarter of the CPU time of 4 mounts, and hardly changed their rate. The machine was 70% idle. The kernel
holds the inode lock exclusively during a write beyond its size of the file, so each mount ran one call at a time: 4,400
per second, or 230 microseconds each, most of it presumably the wake-ups of the FUSE thread, the caller and the next
rank. Setting the size first lifts the lock. MiB/s of three runs:

| 4 mounts | The file grows | Its size is set first | File per process |
|---|---|---|---|
| 47,008 B records, `epochfs bench` | 895, 918, 919 | 1,950, 1,963, 1,969 | |
| Segments, page-aligned buffers | 3,113, 3,129, 3,154 | 3,091, 3,263, 3,394 | 3,523, 3,575, 3,794 |
| Segments, unaligned buffers | 2,470, 2,472, 2,523 | 2,979, 3,216, 3,449 (a later run) | 3,561, 3,591, 3,680 |

Segments therefore reach 88% with aligned buffers, 98% with one rank per mount (3,088 against 3,151), and 69% with the
unaligned buffers of the comparison, whose calls are two requests under the lock. **That case misses the target of 80%.**

| Option | Outcome |
|---|---|
| Raise the kernel's size beyond the file's | Rejected. `sendfile` could return zeros beyond the end, an append that cannot be inspected would land there, and `SEEK_END` cannot lower the size while other ranks write. MPI-IO and HDF5 call it |
| Pass the highest known size on with each claim, and raise the kernel's size to that | Built, and not kept. It is truthful, and frees all mounts but that of the last rank. The bug below spoiled its only run |
| Let the FUSE thread poll for 200 microseconds after a write | Not kept. In the same run, 720-byte writes to separate files fell from 88 to 56 MiB/s, at twice the CPU time |

## A lost race ended the claims

A later run showed 185 MiB/s instead of 790 for the records, and 1,250 instead of 2,470 for segments, except on a file
that existed before. Deferred creates had been added. The ranks that lose the race to create the file repeat their
`open`, and the mount pinned the file for them with a handle *for reading*, which ends all `Range` leases. The pin now
has the call's access mode. No test had noticed, because every answer stayed right; one now writes while the servers are
paused.

## MPI-IO and HDF5

`benchmarks/mpi_workload.c` writes three-dimensional variables from a 4 x 4 grid of ranks. All of them open the file with
`O_RDWR`, which gets the same leases as `O_WRONLY`. With `strace`:

| Mode | System calls | Limit |
|---|---|---|
| Collective | 16 MiB writes, here from one aggregator | One stream: 430 to 612 MiB/s, with MPI's exchange |
| Independent OMPIO, independent HDF5 | One write per row of 1,440 bytes, with a jump after each level | The cost of a FUSE call: 43 to 82 MiB/s |
| Independent ROMIO | Lock, then read and write 512 KiB at a time, four times the rank's data | One rank at a time, without claims: 24 to 32 MiB/s |

These runs had the bug above, but MPI creates the file from one rank. A strided claim reached past the jump into the
neighbour's rows, was recalled, and each level needed three claims to find the stride again. A writer now claims one
*plane* like its previous one. Independent HDF5, MiB/s in three runs: 37, 44, 41 before and 43, 80, 78 after on 4 mounts;
91, 116, 107 and 106, 120, 116 on 16. The first run of each had a contended host. The 4-mount pair also differs in the
size that claims passed on, so only the 16-mount pair, with 8%, shows the planes alone.

`buffer_shared_writes` gave 582, 864, 784 MiB/s for 47,008-byte records, 1,812, 2,687, 2,665 for segments, and 41, 87, 84
for independent HDF5. That is about the rate of claims, so it gains only where those have ended.

## The client's share of a file-per-process checkpoint

The mounts use 2.0 of its 8.4 CPU s/GiB. Their profile: the kernel's copy into fuser's buffer 17%, the copy out of it
13%, the checksum 10%, pinning the caller's pages 4%, task switches 4%, and no other function of epochfs above 0.7%. A
fork of fuser would thus save 3% of the machine's time, and a checksum during that copy at most 2%. Neither was built.

## Costs, and what remains

- `stat` of the file asks every client that has had claims, so a paused one delays it, as an exclusive holder does.
- Each record is still one extent in the servers' indexes. Records of one client that are a stripe or more apart are
  still one request each.
- The leader compares a claim with all others of its file, and allows 65,536. That is enough for 6,000 ranks, but not for
  768,000 on one file, or for one plane each of many levels. The writers then fall back to a round trip per write.
- A file that has lost its `Range` leases does not get them back while it stays shared.
