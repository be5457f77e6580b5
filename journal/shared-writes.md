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
| Buffer everything, and order overlaps by time stamps | Not built: a client's wrong clock would change data |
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

## Costs, and what remains

- `stat` of the file asks every client that has claims, so a paused one delays it, as an exclusive holder does.
- Each record is still one request and one replicated record. That is why interleaved writes take 19 CPU seconds per GiB
  instead of 10, and why the library reaches only 45% of its file-per-process rate. A record with several extents would
  remove that; it changes the replication protocol and was not built.
- The leader compares a claim with all others of its file, and allows 65,536. That is enough for 6,000 ranks, but not for
  768,000 on one file, which then fall back to a round trip per write.
- A file that has lost its `Range` leases does not get them back while it stays shared.
