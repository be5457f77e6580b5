# Consent before a recovery step can lose data

## Problem

Two members on block-level snapshots have the same bytes and send the same messages as two that have lost power. If the
third is missing, no detector can tell whether continuing loses saved writes. The commands refused only what they detected,
and three regression cases showed silent losses. `server remove --lost` skipped the same log without even a warning. When the
skipped server returned with the first proof of the loss, it erased that proof.

## One flag

Each further detector had brought [false positives](copy-detection.md). Skipping an awaited log now always needs
`--accept-loss-if-restored`. It is separate from `--accept-stale-data` and `--accept-data-loss`, so that an operator who
passes it routinely accepts no known loss. An awaited server that starts with empty directories needs no flag: it is one of the two
failures, and two empty disks must not need an operator.

`discard-lost-data` refuses to erase a suspected copy. A plain refusal would have left no way to prefer `EIO` to possibly
outdated data, so `--erase-suspected-copies` overrides it.

## The skipped server's copy

| Option | Outcome |
|---|---|
| Keep it as a former member until the discard | Rejected. The map releases former members after the repair, usually before the server returns. Holding the release would block `migration wait` after every routine continuation |
| Merge its records | Rejected. The group has served reads and ordered writes since, and the copy has reclaimed what its records superseded |
| Keep every record beyond the coordinator's log | Rejected. After a power loss under load, a primary has unsaved records that the others lack, so most continuations would end in a false alarm |
| **A separate entry in the group's row, and the durable version as the evidence** | Chosen |

The row survives `restore map`. With `--accept-stale-data` the loss is expected, so any record beyond the coordinator's log
counts. Otherwise a write that was saved just before the crash can be missed, if its durable notice had not reached the disk.

A diverged copy must not supply backfill: it would give one member records that the others lack. Its coverage therefore ends at
version 0, or at the base version if no member is complete. A coded write's data is on its holders, so inventories release
nothing in such a group. That costs space until the server returns or is removed. Restricting it to older fragments would need an
epoch in each inventory entry.

No command reads the kept records yet.

## The fence of a restore

Replaced metadata members keep serving while a majority of the servers of *their* map confirms them. The restore checked the
holders of *today's* map, and the two sets need not intersect. With one group on five servers, the simulator's old members
confirmed a `mkdir` after the restore in 3 of 3 seeds.

| Option | Outcome |
|---|---|
| Require a majority of the old members, emptied | Too strict alone: after three destroyed machines, every restore would need the flag |
| Require every server that ever had a group | Too strict: removed servers would count forever |
| Commit the set of confirming servers in the metadata log | Not built. It needs a new record, and the map still needs a copy |
| **Record the servers that have left since the leader's last report, and the smallest set** | Chosen, with the first option as an alternative |

A follower with an old map can become the leader. So the leader first commits the map's epoch as the minimum for confirmations,
in the existing `eviction_epoch`, and only then lets the map service forget the earlier servers. That is one log entry for each
change of the set, and at most one for each term.

`restore namespace` checks again after its fence, and waits the lease time from then. `restore empty-namespace` is one
request, and checks only before it.
