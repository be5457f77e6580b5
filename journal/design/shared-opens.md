# Opens of a file that thousands of ranks write

## Problem

On 1,200 mounts, 153,600 ranks spent half of a shared checkpoint in `open`. The leader's counters showed the cause on one machine: one
`lookup_promptly` and one `get_attributes` for each rank, although a client shares equal queries.

The kernel looks up the name of an `O_CREAT` open under the directory's exclusive lock, unless it had that name cached when the call began. All ranks
of a mount queue for that lock, and so never have two queries at once. Each lookup asked every writer for its size, and so did the permission check
after it. The ranks then started one by one, and each saved its 128 KiB alone, in three copies.

## Options

| Option | Outcome |
|---|---|
| Answer an open with the committed size | Rejected. `sendfile` and mappings end at the kernel's size, which must include unsaved writes after an open |
| Query the size in the prefetch of the path, before the lock | Rejected on paper. At the start of a checkpoint the name is still missing then, and the first rank's create outdates that result |
| Send the age of the call, so that the leader can reuse a query | Rejected on paper. A leader whose clock stalls would return an old size |
| **A rank uses any reply to a query that was sent after its call began** | Chosen. The lookup of the directory shows that the call is running. It needs no message and no new version |
| A writer tells the leader before it exceeds the last reported size | Rejected on paper. Every mount extends the file in every variable |
| **The grantors name the sessions with the highest claims** | Chosen. A write has no further cost, and a query costs one request for each grantor instead of two for each mount |

The first change alone leaves about ten queries for each mount, because its ranks do not start at once. With each asking all mounts, that is still the square
of the mounts. A size query that asks few mounts cannot give the modification time, so only opens use it.

## Measurements

`epochfs bench checkpoint --pattern slabs --placement consecutive`, verified, with 12 servers on tmpfs. These are development builds in three alternating runs, at a load of 60
to 750, so only the counts are reliable. The kernel has no `netem`, so no delay was added. The last column also has the [delayed commits](shared-saves.md).

| | Before | Shared replies | Also the highest claims |
|---|---|---|---|
| 40 mounts with 64 ranks and 8 MiB each: the leader's requests per mount | 586, 579, 536 | 80, 59, 183 | 36, 42, 48 |
| Seconds | 6.2, 5.4, 6.1 | 3.6, 2.9, 4.1 | 3.5, 3.5, 2.7 |
| Coded bytes | 3, 2, 7% | 65, 80, 65% | 94, 92, 93% |
| 10 mounts with 128 ranks and 16 MiB: requests | 898, 1,088, 952 | 276, 272, 294 | 53, 198, 228 |
| Seconds | 2.9, 3.8, 3.1 | 1.5, 2.3, 2.9 | 2.1, 1.8, 2.4 |
| Coded bytes | 26, 10, 20% | 69, 73, 61% | 93, 94, 90% |
| 40 mounts with 2 ranks and 8 MiB: requests | 48, 39, 26 | 27, 25, 25 | 26, 23, 25 |
| Seconds | 1.3, 0.9, 1.1 | 1.0, 1.0, 0.9 | 1.2, 1.2, 1.0 |
| 100 mounts with 16 ranks and 2 MiB, one run: requests | 176 | | 38 |
| Size reports per size query | 63 | | 0.1 |

With 10 mounts, the leader asks the writers directly, because they are fewer than the grantors. With 4 mounts and round-robin ranks, slabs, segments, interleaved
records and a checkpoint of 1 MiB were all as fast as before, or faster.

One run of `86121c3c`, on 60 servers and 1,200 mounts with round trips of 3 ms, also had the changes against overload:

| Slabs | Plain TCP | Time | Coded | In `open` | `c66a8388`, on other machines |
|---|---|---|---|---|---|
| 2 ranks and 24 MiB per mount | 7.9 s | 8.1 s | | 6% | 1.8 times plain TCP |
| 128 ranks and 16 MiB | About 5.3 s | 9.6 s | 89% | 31% | 5.8 times, 55% coded, 50% in `open` |

In that run, about one mount in eight still opened the file one rank at a time. A mount reads no path while all but one of its FUSE threads are reading callers' memory,
and my record of a call needed the path at the lookup of the directory. It now needs only the system call there. With two FUSE threads and 260 ranks, a mount sent 13, 84, 27 and 52 lookups
before, and 5, 5, 6 and 7 after. That this was the cause on the cluster is inferred.

## Costs

- The leader sends one request to each grantor for each query, as long as opens keep arriving. Mounts that open the file strictly one after another thus cost mounts times servers.
- A grantor that hangs delays an open by 1.5 s, after which the leader asks all writers.
- After a replacement of the grantors, the leader asks all mounts that had claims before it.
- An open that the mount cannot inspect is like a `stat`, and asks all writers.

## Wrong guess

My first version asked two sessions, and then all if their answers were below the bound of the other claims. The highest claims are often those of ranks
that wait for the kernel's lock, and so unused. It now asks 2, 8, 32 and so on. I found that by reading, and did not measure it.
