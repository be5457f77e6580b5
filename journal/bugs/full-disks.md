# Full disks

The step that frees space needed space itself, or a decision used an outdated report of it.

## An abandoned backup filled the metadata leader's disk

**Found by:** an independent model tester.

**Symptom:** After a failed `backup namespace` beside many changes, the leader's database grew until the member exited.

**Cause:** No page is reused while a backup's view is open, and only 60 s without a request closed it.

**Fix:** The leader ends a backup once a quarter of the free space at its start is used, and less than twice the member's
headroom is left.

**Test:** `tests/regressions/disks/test_backup_fills_leader_disk.py`.

**Cost:** Such a backup fails, and must be repeated with more space or fewer changes.

## A finished backup filled the metadata leader's disk

**Found by:** an independent model tester.

**Symptom:** After `backup namespace`, the leader's database grew by 20 MiB/s until the member exited.

**Cause:** The backup's view of the database stayed open for 60 s after the last part, and no page was reused meanwhile.

**Fix:** The last part closes the view. A repeated request for that part needs none.

**Test:** `tests/regressions/disks/test_backup_fills_leader_disk.py`.

**Cost:** None.

**Limit:** An [abandoned backup](#an-abandoned-backup-filled-the-metadata-leaders-disk) still held its view.

## Fragments occupied the space that their conversions needed

**Found by:** the simulator, in `failure_in_a_well_filled_pool` with half the capacity.

**Symptom:** After a server's failure in a well-filled pool, writes waited for conversions that kept failing.

**Cause:** A conversion needs space on a new member before it frees more by releasing fragments. Writes had taken all
available bytes, and the retries backed off to 30 s. Conversely, conversions that no write needed ignored the space that
repair leaves for writes.

**Fix:** An urgent conversion may use a quarter of the overrun reserve of a member that has fragments, and is retried
every second while a write waits. Other conversions leave the write reserve. The reserves need feature version 3.

**Test:** `failure_in_a_pool_full_of_fragments` failed in 6 of 8 seeds without the reserve.
`only_an_urgent_conversion_uses_the_reserves` and `blocked_write_shortens_the_delay_after_failed_conversions` check the
rules.

**Failed attempt:** Keeping the write reserve without counting the member's fragments as free stopped conversions that
gain space.

**Cost:** One more round trip for each conversion that an incomplete member receives. A full member has less room for
tails.

## One outdated heartbeat could fail a write with `ENOSPC`

**Found by:** reading, after the simulator had shown `ENOSPC` just after a new plan (`unequal_servers` seed 0 at
`25fc721`). That seed was not replayed.

**Symptom:** The map service tells the servers that the pool is full while a server is gaining space.

**Cause:** Between the release of a full server's former copies and its next heartbeat, it seems full with nothing left
to release. One evaluation in that time ended the wait of all writes.

**Fix:** The condition must hold for four evaluations.

**Test:** `outdated_heartbeat_of_a_full_server_fails_no_write`.

**Cost:** The first `ENOSPC` of a full pool comes three heartbeat intervals later.

## Each map election halved the space that repair leaves for writes

**Found by:** reading.

**Symptom:** A blocked repair continued after an election, and used half of the remaining space.

**Cause:** The reserve is half of the available space at the start of the repair. Only the leader knew that figure.

**Fix:** Servers report the reserve that they apply, and a new leader continues from it. This needs feature version 3.

**Test:** `election_during_a_repair_keeps_the_write_reserve`.

**Cost:** One number in each heartbeat.

## Full file systems blocked every eviction

**Found by:** an independent model tester, who checked the [wait for saved maps](membership.md#a-revocation-counted-before-any-storage-server-had-saved-it).

**Symptom:** Another program had filled the disks of all servers. A killed mount then kept its lock.

**Cause:** An eviction waits until the servers have saved the map, and its file had no reserved space.

**Fix:** The server extends the file with zeros when it creates it, and keeps a second one for its replacement.

**Test:** `test_full_disks_block_eviction`.

**Cost:** Four times the map's size and 64 KiB on each server.

**What remains:** Zeros reserve nothing on a copy-on-write file system, and a program that keeps writing can take the space
of a replaced file. Evictions then wait for space.

## A full pool deadlocked servers with several disks

An independent model tester filled servers of 12 file systems with 16 KiB files. Deletion then freed nothing, and the
servers could not restart.

### Cause

The space for the journal and the snapshots was subtracted from the sum of all directories, so the first one kept a twelfth
of it. Snapshots no longer fitted, the journal took the last bytes, and every way to free space needs a journal record.

### Fix

- The first directory keeps that space itself, at least 1.5 times the last snapshot. Compaction moves payloads away as the
  index grows, and the store is full if the index alone fills that disk.
- A journal whose file system is full continues in another directory, and a start tolerates a frame whose second copy does
  not fit. A store that `75473a1` had left blocked started, applied the deletions and took writes again (one run).
- A payload goes only to a directory that has room for all of it. Otherwise its write held back the record of the deletion.

Scheduling by the free space after the reserve failed `unequal_directories_fill_in_proportion`, so the reserve is only a limit.

Tests: `test_full_pool_journal_deadlock`, and `first_directory` in the store's tests.

### Cost

Not measured. In a nearly full store, compaction moves about as many bytes as the index has. A small first disk limits the
number of extents. A server cannot return to an earlier release [while its journal is elsewhere](membership.md#a-journal-overflow-locked-out-the-previous-release-for-good).

## Full servers waited for each other's backfill

**Found by:** the simulator (`random_faults` seed 1225 at `75473a1`).

**Symptom:** A migration never ended, and writes got `ENOSPC` although other servers had space.

**Cause:** Each full server was a new member of a group that another had left. A former copy is released only when the
new member is complete.

**Fix:** Such a member is replaced by a server with room for the group, and gets the group back when it is no longer
full. Other full members stay, so that a group that does not fit is not moved back and forth.

**Test:** `full_servers_exchange_groups_through_servers_with_space`. With the fix applied to `75473a1`, the seed is
unchanged until the first replacement at 43 s, and then finishes. The deadlock remains if no eligible server has room
for a group; `full_servers_exchange_groups_although_no_other_server_can_hold_one` is its expected failure.

**Cost:** Those groups are copied twice.

[Reservations](../design/backfill-reservations.md) have since replaced this fix and its tests.

## Fragments remained for minutes after a deletion or a drain

**Found by** an independent model tester.

| Symptom | Cause, from reading | Test in `tests/regressions/servers` |
|---|---|---|
| 3 MiB remain 80 s after all files were deleted | A failed link delayed a put until its holder had applied the deletion | `test_delayed_put_outlives_deletion.py` |
| A drained server has up to 3.2 MiB after 85 s | Probably, only a primary that has seen a descriptor asks for its release, and a drain changes primaries | `test_drained_server_keeps_fragments.py` |

No file needed these fragments, but only the inventory every 10 minutes released them.

**Fix.** A holder offers a fragment at once if it has already applied the file's deletion. A drained holder sends an inventory
every 10 s while it has fragments. The primary still decides each release.

## The Raft log filled the members' disks

**Found by:** a model tester, by reading.

**Symptom:** On disks of 256 MiB, the 2,691st change of one extended attribute of 60 kB got `ENOSPC`, and so did each
repetition for 30 s.

**Cause:** The log was limited to 10,000 entries of any size.

**Fix:** When the entries since the last snapshot exceed a sixteenth of the free space, and 4 MiB, the member purges its log up
to that snapshot and takes another.

**Test:** `tests/regressions/disks/test_log_fills_member_disk.py`.

**Cost:** A follower that lags by more than that receives a snapshot.

## A nearly full pool delays writes and stops repair

The documents stated both. Neither is fixed, and no fix was attempted.

A write to a full server waits for groups to leave it. Repair leaves a reserve for writes, so it stops although its copies might
fit. `tests/regressions/disks/test_nearly_full_pool.py` has an expected failure for each.

Each is one side of a trade. Without the wait, writes get `ENOSPC` while other servers have space, which `unequal_servers` forbids.
Without the reserve, a failure makes repair fill the pool, and writes fail instead. A group with a single copy already ignores the reserve.

A repair whose copies fit has since [been allowed to finish](../design/backfill-reservations.md#repair-and-the-space-for-writes).

## The repair of an old directory used all of a server's space

An independent model tester replaced one of two directories of a server that was 74% full by an old copy. The repair
stopped halfway, and all writes hung.

### Cause

Missing payloads stayed charged until their whole segment was repaired. The repair went by group, so it touched all
segments evenly, freed none, and took the reserve.

### Fix

A missing payload is charged only until its own repair. The background repair goes by segment, which also covers files
with wrong bytes, and leaves half of the reserve. Reads and scrub store a replacement only outside the reserve. The start
now finds truncated segments of the first directory too.

Tests: `test_old_directory_repair_deadlock`, and `old_directories` in the store's tests.

### Cost

Not measured. A store with one directory scans its index once more at the start.

## Conversions yielded to the writes that waited for them

**Found by:** the simulator (`checkpoint_that_fills_the_pool` seed 37 at `75473a1`).

**Symptom:** In a full pool, a write took more than 10 s, in steps of 4 s without any conversion.

**Cause:** Idle conversions occupied the slots of a primary. Their holders delayed the paced fetches until a timeout,
because writes that wait for space make a server busy.

**Fix:** A paced fetch is abandoned when its conversion becomes urgent, or a more urgent one waits.

**Test:** `urgent_conversion_at_a_busy_holder` failed in 10 of 10 seeds without the fix. With the stream workload, which
it has again, `checkpoint_that_fills_the_pool` failed in seeds 7 and 29 before, and in none of 40 afterwards.

**Failed attempt:** `25fc721` stopped counting such writes as load. It was reverted for [an early
`ENOSPC`](#one-outdated-heartbeat-could-fail-a-write-with-enospc).

**Cost:** An abandoned fetch is repeated.

## `server add` planned before the first space reports

CI showed needless epochs after `server add` on a mostly occupied file system. A server counted as empty until its first
heartbeat was recorded, so the first plan had to be corrected.

From feature version 3 on, a registration includes the available bytes.

Test: `first_plan_uses_the_space_that_servers_have_registered`, which also shows the correction without them. There is no cost.

## The replay of small changes of large rows ended a metadata member

An independent model tester changed an 8-byte attribute of files with 260 KB of attributes 12,880 times. At every start,
the member then grew to 6.2 GB and exited, because one journal record exceeded redb's limit of 3 GiB.

Each change added the whole row to the record, and the replay of a log was one record. Pending changes now keep only the
last value of each row once they exceed 1 MiB, and are stored as records of 16 MiB. No format changes, so an affected log
replays. The same case needed 237 MiB at its start (one run).

Tests: `test_replay_exceeds_record_limit`, and those in `rows/pending_changes.rs`. Large transactions copy their
changes about once more; that is not measured.

## A short pause ends a metadata follower with little free space (open)

**Found by** an independent model tester.

**Symptom.** A follower with 105 MiB free, less than its state, misses 18 MB of changes. It exits with `ENOSPC` at every start.

**Cause.** The limit on the log's bytes purges what the follower lacks, and the snapshot is installed beside the old state. Without
that limit it caught up, but large changes made a small service answer `ENOSPC` permanently, so the limit stays.

**Fix.** None was tried yet. The follower could delete its state before an installation that does not fit.

**Test.** `tests/regressions/disks/test_short_outage_ends_member.py`, an expected failure.

## A short outage ended a follower that had less free space than its state

**Found by:** an independent model tester, who checked the log's limit in bytes.

**Symptom:** A metadata follower missed 18 MB of changes, and exited with `ENOSPC` at each start, with 105 MiB free.

**Cause:** The shorter log made it need a snapshot. It stored the whole snapshot, and then copied that beside its old state.

**Fix:** The receiver compares each chunk with a view of its own state, and stores and installs only the differences. The
messages are unchanged.

**Test:** `test_short_outage_ends_member`, and `installed_state_equals_the_senders_also_if_the_receiver_changes_meanwhile`.

**Rejected:** Keeping the entries that a follower lacks. Only the leader knows them, and a log that has grown keeps its space.

**Cost:** The receiver reads its own state three times.

### The differences had to fit twice

**Cause:** Their file was freed only after the last row was installed. redb's cache hides that for small differences.

**Fix:** They are stored in a series of files, each of which is freed once it is installed. One file that is read backward and
truncated was rejected, because redb fills its pages completely only for ascending keys.

**Test:** `test_missed_changes_fill_member_disk`, with 480 MiB of changes and 640 MiB of space.

**Cost:** A transfer keeps more files open: by calculation, about 120 for 10 GB.

**What remains:** The installation is one transaction, so the old rows keep their space until it ends. A follower stays behind,
or exits, if the new pages do not fit beside them (an expected failure of that test). Several
transactions would need a stored state of "incomplete", in which the member neither applies entries nor leads.

## Tombstones deadlocked the stores of a full pool

**Found by:** an independent model tester.

**Symptom:** Truncations and hole punches of sparse files filled the disks of a full pool to the last byte. No deletion could
be logged, and a restart did not help.

**Cause:** A record without a payload was never refused, although it enlarges the journal and the snapshot.

**Fix:** Once half of the reserve for compaction is used, a primary orders only truncations that cover data. The first
fix admitted such hole punches too, and a second tester repeated the deadlock with small ones, which only split extents.

**Test:** `tests/regressions/disks/test_tombstones_deadlock_full_pool.py` and `test_small_punches_deadlock_full_pool.py`.

**Cost:** In that state, a hole punch gets `ENOSPC`, and any other truncation waits until files are deleted.

**Limit:** Only the primary checks. From reading, a much fuller member that cannot be replaced still stores its tombstones.

**The wait is open** (`test_truncation_waits_in_full_pool`). It ends with a deletion, so it is better than the deadlock. These
designs were rejected without being built:

| Design | Why |
|---|---|
| Skip the groups that store nothing of the file | Another client that still has the old size would find the old generation there, and read zeros beyond the end |
| Fail the call when a group refuses | The size is already committed, and other groups have discarded their bytes |
| The leader refuses first, if the tombstones exceed the available space | It could refuse the retry of a truncation that has taken effect. Concurrent truncations would still pass |
