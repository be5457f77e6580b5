# Damaged and discarded data

Damage was not reported, blocked a repair, or was confused with intact data.

## One corrupt block stopped the repair of its group

An independent model tester corrupted a block of a last copy. All newer data of its group kept one copy, because every
round of the backfill ended at that block.

A batch that every source refuses as corrupt is now fetched block by block. Only the versions of the blocks without a valid
copy stay in the gaps.

Test: `test_corrupt_block_stops_repair`. Each later round asks for those blocks again.

## Coded data with corrupt fragments outlived `discard-lost-data`

**Found by:** reading the documents, and the simulator.

**Symptom:** An extent with three corrupt or missing fragments blocked drains, and kept the health `unavailable`. Every discarded
extent kept its other fragments, for which `discard_after_three_losses_with_coding` waited in its conversion phase. A drain
dropped those fragments, although reads could still use them.

**Cause:** The command recognized an extent only by its lost holders, and a conversion needed all of an extent's bytes.

**Fix:** The command asks the holders, and records the other damaged extents' versions in their groups' rows. The primary converts
the readable blocks of each discarded extent. It releases the fragments after an attempt in which all holders answer and no block
is readable. This needs feature version 3.

**Rejected:** Discarding by epoch alone would hide later corruption of older data. Releasing at once would lose readable blocks,
and whole extents whose corrupt blocks are at different offsets.

**Test:** `tests/regressions/restore/test_corrupt_coded_data_after_discard.py`, and that scenario.

**Cost:** A row keeps each such version for ever. One command takes 16,384 of them. Each new primary repeats the attempt once.

## A corrupt copy turned a short outage into an immediate EIO

An independent model tester flipped one bit of one copy, and restarted the two other servers. A read failed after 0.1 s,
because the repair reported servers that were down or silent like corrupt ones.

The server now answers `DataUnreachable` unless every holder has answered, so the client waits for up to 60 s.

Test: `test_corrupt_copy_fails_read_early`. The read of a block that is corrupt everywhere takes those 60 s to fail while
one of its servers is down.

## Damaged coded data outlived `discard-lost-data`

**Found by:** reading the documents.

**Symptom:** After the loss of three holders, the health stayed `unavailable` and the other holders could not be drained,
until the file was deleted or overwritten.

**Cause:** The command applied only to whole groups, so the primaries kept reporting the extent.

**Fix:** The command records its epoch, and lets the lost servers leave the server table. An older extent with three such
holders stays live, so reads give `EIO` and `locate --damaged` lists it, but it counts toward neither the health nor drains.
This needs feature version 3.

**Test:** `tests/regressions/restore/test_damaged_coded_data_after_discard.py`.

**Rejected:** A group's loss record would also take away its intact files. Absence from the server table alone is no consent,
because a restored map can lack servers.

**Limits:** [corrupt coded data](#coded-data-with-corrupt-fragments-outlived-discard-lost-data) covers corrupt fragments, and the space of the remaining ones.

## Deleted files counted as damaged data, and blocked a drain

- **Found by:** an independent model tester. One server could not reach the metadata leader. The health of an empty file
  system became `unavailable`, and another server's drain never finished.
- **Cause:** the server missed the deletions, found its descriptors' fragments gone, and confirmed the damage although its
  question about the file had timed out.
- **Fix:** [followers forward](failed-links.md#one-failed-link-to-the-metadata-leader-evicted-a-mount) the question and the deletion log. Damage is confirmed only
  after an answer.
- **Test:** `test_deleted_files_block_drain.py` in `tests/regressions`.
- **Cost:** while a primary has no path to the metadata service, its damaged extents count only as lacking fragments.

## `discard-lost-data` discarded files that were saved after the loss

**Found by** an independent model tester.

**Symptom.** After `server remove --lost`, a file was saved in a lost group, and a server restarted. The file was readable until
`discard-lost-data`, and then gave `EIO`.

**Cause.** The command discarded everything up to the group's base version, which each configuration change advances. The map
service knew that some range of versions had no holder, but not where it ended.

**Fix.** The group's row lists each past range with its end and its holders. The discard ends with the last range that has none.
This needs feature version 3.

| Rejected | Why |
|---|---|
| End at the lost former members' last version | The last of them can have shared its final configuration with servers that survive |
| Keep the ranges only in the map service | A map restore takes the rows from the storage servers, and would forget them |
| Ask the members for their gaps | A holder that is down, but not lost, cannot answer |

**Test.** `tests/regressions/restore/test_discard_removes_newer_data.py`, and
`discard_ends_with_the_last_range_without_a_holder_also_after_a_restore`.

**Cost.** Until its release, a changing group's row has a version and about three server IDs for each distinct set of members.

## Holes give `EIO` after `discard-lost-data` (open)

**Found by** reading the documents. `tests/regressions/restore/test_holes_fail_after_discard.py` shows it, as an expected failure.

**No fix is possible with what the system stores.** Take two histories of a sparse file. In both, a client saves one block in
stripe 0. In the first it then overwrites that block, and in the second it writes a block of stripe 1. All copies of the group
of stripe 1 are lost. Reclamation leaves the other group one extent in both histories, and the metadata service has the same size,
times and number of written bytes. Stripe 1 must read as zeros in the first, and must not in the second.

| Rejected | Why |
|---|---|
| Exempt the files that were never written | It would pass the case, and help no file that has any data |
| Exempt the files that were created after the lost versions | Nothing records the highest data ID at a configuration change |
| Record each file's written stripes in the metadata service | It is a new index of unbounded size, which each size commit would have to update |

## `locate --damaged` listed an intact file

**Found by:** the simulator, in `unrepairable_block` with coding on (1 of 12 seeds).

**Symptom:** After a restart of the servers, an intact coded file was listed beside the corrupt one.

**Cause:** Inferred from the code: a holder counted as unreachable after one failed call, also on a connection from
before its restart.

**Fix:** The call is repeated once.

**Test:** `unrepairable_block_with_coding`.

**Cost:** None.

## `locate --damaged` printed one path for different files

**Found by** the developers, in a review of the restore's report.

**Symptom.** Two names in Latin-1 that differed in one letter were listed with the same replacement character.

**Cause.** The path was converted to UTF-8 with loss.

**Fix.** Such a path is escaped, as in the restore's report.

**Test.** The regression case `locate_merges_names`.

**Cost.** None.

## A rewritten range gave `EIO` after `discard-lost-data`

An independent model tester wrote 1,000 bytes into a lost file, and could not read exactly those bytes. The read cache
widens each request to 4 KiB, and a group refuses a request that includes any lost byte.

After that refusal the client now repeats the read with its exact range, without the cache.
`tests/regressions/restore/test_rewritten_range_after_discard.py` shows it. A mapping still needs whole pages.

## A snapshot could record the wrong location of a staged extent

An independent model tester suspected this from reading. It was not seen in a running server.

A snapshot encodes extents after it has released the group's lock. If `InstallStaged` replaced an equal extent meanwhile,
it swapped the two locations, and the snapshot stored the staged extent with the replaced one. A replay would then install
a location whose segment was freed. The installation now leaves the staged handle unchanged.

Test: `installation_keeps_the_location_in_a_snapshot_of_the_staged_extents`. It costs one allocation per replaced extent.

## One unreadable sector stopped a server from starting

An independent model tester made one sector of a label, journal or snapshot fail with `EIO`. The reader of frames
returned the error of its 1 MiB read, although each frame has a second copy.

After an error, it now reads sector by sector, past the page cache, and takes an unreadable sector for an invalid copy. It
refuses if unreadable sectors may hide both copies of a frame, also of the journal's last one. It overwrites such
sectors only after the whole file has passed, so a temporary error destroys nothing.

Tests: `test_unreadable_sector_blocks_start`, `any_unreadable_metadata_sector_is_repaired` and
`frame_with_two_unreadable_copies_is_refused_without_a_change`. There is no cost without an error.

## The health was `degraded` while a coded extent was unreadable

**Found by:** the simulator (`random_faults` seed 53199 at `75473a1`).

**Symptom:** Three holders were down and every group had reported, but the health was not `unavailable`.

**Cause:** A primary with gaps reports damage only after it has pulled them and asked the metadata service whether the
file exists. It stopped before that ended, and the map service took its report as final. A running conversion, and the
delay after a failed one, also postponed the check.

**Fix:** Failed holders need no answer of the metadata service, since no deletion explains them. A conversion ends when
its extent cannot be decoded, and the check follows a failure within 1 s. Until it ends, the group counts as unreported,
so `status` waits for it.

**Test:** `three_holders_down_at_an_incomplete_primary` (10 of 10 seeds failed without the fix), and
`status_waits_for_the_confirmation_of_damage`.

**Cost:** None measured. If the primary stops during the check, the health stays `degraded` until the map service
notices that.
