# The cost of trims, shrinks and size queries

## Problem

A trim wrote a tombstone and a generation in each of the 16,384 groups, because the service does not know where a dead
client has written. Killing one mount with 128 seven-byte files took each of six servers past 1.5 GiB, with a limit of
256 MiB. Shrinking a file with a second writer did the same, and took 0.7 s. Each size query was a request to every server.

## Options for a trim

| Option | Result |
|---|---|
| The client commits a limit before it writes beyond it | Not built. It adds commits to the write path, and a sparse file still reaches all groups |
| Each server skips the groups that lack the file | Not built, because it is unsafe. A skipped group has no generation, so a delayed copy of the request would discard later writes |
| The leader asks the primaries, and truncates those with gaps too | Not built. During a migration that is thousands of groups per file, and two leaders can choose different groups, with the same hazard |
| The leader asks all copies, including those of former members, until they cover every version | Chosen |

The chosen search is safe against delayed requests by two rules: the leader confirms its leadership after the search, and
truncates a group only in the configuration that it has searched. The price is that a trim waits while some versions of a
group are on no reachable server. One search covers 128 files, with one bit per file and copy.

## Shrinking a shared file

A fence in the primaries' memory would be lost at a restart, so the writers hold it. Each stops its writes of the old
generation and reports the end of those in flight, without waiting for them. Recalling the writers like a lease would
deadlock: a writer can hold its lease lock while it waits for the size, which waits for the truncation. The result is committed
before the first group is truncated, so that all leaders truncate the same groups.

The fence makes the groups' own check of the generation matter only for writes in flight. `duplicated_requests` therefore
detects the absence of that check much less often, while `shrinks_of_a_shared_file` did in 20 of 20 seeds.

## Measurements

Development builds on tmpfs, six servers, on a 32-core machine with a load average of 70 to 190 from other work.

| Case | Before | After |
|---|---|---|
| Peak memory of a server: a killed mount with 128 files | Over 1,500 MiB | 52 and 54 MiB |
| The same: `ENOSPC` in 128 files | Over 1,500 MiB | 89 MiB twice |
| Append, `stat` and truncation of a shared file | 0.6 to 1.0 s | Mostly 0.1 to 0.4 s |

`benchmarks/measure-lost-mounts` kills 100 mounts with 128 files each, beside a checkpoint that is limited by the disks.

| Batches at once | Peak memory | Mean checkpoint before; after the kill | All 12,800 sizes listed |
|---|---|---|---|
| 1 (one run, without encryption) | 110 MiB | 5.99 s; 5.99 s | 24 s after the eviction |
| 8 (three runs) | 122 to 129 MiB | 6.74; 8.39 s. 6.64; 6.61 s. 6.00; 6.40 s | 51, 27 and 23 s |

The guess that more batches finish sooner was wrong, probably because the listing itself takes that long. They only
competed with the checkpoint, so one batch runs at a time.

Beyond four concurrent size queries, further ones share a request to each server. Its gain was not measured.
