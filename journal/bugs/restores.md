# Restores of backups

A backup described a state that the storage servers and the mounts had left.

## Servers that died long ago blocked the map restore

**Found by:** an independent model tester.

**Symptom:** With three dead servers whose data had been repaired, `restore map` was refused for good.

**Cause:** Every silent server in service counted against the limit of two.

**Fix:** A server that the newest map shows as down and as a member of no group does not count.

**Test:** `tests/regressions/restore/test_dead_servers_block_map_restore.py`.

**Cost:** None.

## A deep directory tree made `restore namespace` time out

**Found by** a repeated run of the regression cases on a busy machine.

**Symptom.** The command reported that no metadata leader had answered within 30 s.

**Cause.** A page of `ListFiles` built the path of each of its directories, also of those without files, whose paths do not
count towards the page's size limit. At a depth of 4,200, one page could exceed the timeout of each attempt.

**Fix.** A path is built for the first file of a directory. The leader's processor time for that restore fell from 6.3 to 0.6 s.

**Test.** The regression case `one_file_blocks_restore`. Without the fix, it fails only on a busy machine.

**Cost.** None.

## `discard-lost-data` before `restore namespace` turned lost data into zeros

An independent model tester found it. The command took the last data ID from the emptied metadata service. That was below the
IDs of a namespace that had been restored before, so the recorded loss covered no file. `locate --damaged` listed the empty
namespace, and found nothing.

Both commands are now refused unless the namespace is the cluster's. The restore does not need them.

`tests/regressions/restore/test_discard_before_namespace_restore.py` shows it.

## An old map backup named only servers that had left

**Found by:** an independent model tester.

**Symptom:** `restore map` was refused for good, although every current server ran.

**Cause:** The restore found servers only through the backup.

**Fix:** A server whose heartbeat finds a leader with a lower revision offers its map. The addresses in the newest map
are still queried, for servers of earlier releases.

**Test:** `tests/regressions/restore/test_map_backup_of_replaced_servers.py`.

**Cost:** A restore waits up to 4 s for the offers of servers that are down.

## The map could not be restored after a restart of the pool

**Found by:** the developers, who had documented it as a limit.

**Symptom:** After the loss of the map service and a restart of the storage servers, the servers exited and `restore
map` was refused, although every byte was on disk.

**Cause:** Servers kept the group table only in memory.

**Fix:** Each server appends the map's deltas to the file `map`. If its registration is refused, it offers that map to
the leader, and waits for the restore. Saving every revision before applying it was rejected by reading: a server with a
hung or full disk could then no longer follow the map, and its data would be unreadable. So a server waits at most 250
ms, and only for a revision that makes it a member. The restore stays safe because each offer has the highest epoch that
the store has installed: a server whose store is ahead of the newest map counts as silent, like one with a known old
disk.

**Test:** `tests/regressions/restore/test_map_restore_after_pool_restart.py`.

**Cost:** One sync on the first disk for each revision, in the background, and up to 250 ms more for an activation on a
busy disk. A second copy of the map in memory. Not measured.

**What remains:** Servers of earlier releases save nothing.

## After `restore map`, a group without a copy cannot be discarded

**Found by:** an independent model tester.

**Symptom:** Three servers were lost, and the map was restored before `discard-lost-data`. No file was listed as damaged,
the discard found nothing, and reads of the lost data blocked.

**Cause:** A row does not say which versions an incomplete member has, so the restore counts each as a possible holder.

**Fix:** A row without any complete member or former member counts as having lost data. The lost service had counted it
so too, because only complete holders count for a group's oldest range. A member that completes later ends that state.

**Test:** `tests/regressions/restore/test_map_restore_blocks_discard.py`.

**Cost:** None.

**Limit:** From reading, a lost newer range is still not found if a complete former member has the older ones.

## A restored map had the backup's corruption reports

**Found by:** an independent model tester.

**Symptom:** The health was `degraded` with an unreadable file, and `unavailable` after that file's deletion.

**Cause:** A server sent its report only when that changed.

**Fix:** A server sends it again when the epoch jumps by the restore's margin.

**Test:** `tests/regressions/restore/test_map_restore_corruption_reports.py`.

**Cost:** None.

**What remains:** A server that restarts during the outage finds blocks that the backup lacks only by a read or a scrub.

## A restored map overstated the copies

**Found by:** an independent model tester.

**Symptom:** After a restore during a migration, the health was `ok` with two copies, and `remove --lost` approved
giving up the last ones.

**Cause:** The restore left each group's copy history empty, which means that complete former members hold everything.
The records of old disks came from the backup too.

**Fix:** The history is inferred from the row: a former member counts only up to its last version. A range without a
complete holder counts as needing each incomplete one, so that `discard-lost-data` does not take it for lost. The
server's row now has its last old-disk incarnation, and a configuration proves the incarnations that its members have
stored.

**Test:** `tests/regressions/restore/test_map_restore_overstates_copies.py`. Also `state::tests::restores`.

**Cost:** The health can be worse than the truth until the migration ends.

## A restart after a map restore undid `server set --rack`

**Found by:** an independent model tester.

**Symptom:** Each restart moved a server that the backup lacked to the rack in its file.

**Cause:** Its record had no configured rack, so the unchanged file looked changed. Its mount points were lost in the
same way.

**Fix:** Both come from the server's offer. Without one, the configured rack is unknown unless the backup has the
current incarnation, and the next registration adopts it without changing the row.

**Test:** `tests/regressions/restore/test_map_restore_resets_rack.py`.

**Cost:** If a server is down during the restore, a change of the rack in its file is ignored once.

## One file made every run of `restore namespace` fail

**Found by** an independent model tester.

**Symptom.** If a file with 65,000 links, or with a path of over 1 MiB, got a hole after the backup, the restore could not finish.

**Causes.** The service links a file into the quarantine directory before it removes a name. A page of the report has at most 1 MiB.

**Fix.** The command removes one name of a file at the link limit first, which needs no change of the replicated operation. The report
has only the start and the end of a path of over 512 KiB, and its inode ID.

**Tests.** The regression case `one_file_blocks_restore` for the path, and `only_a_file_at_the_link_limit_loses_a_name_before_its_quarantine`.
The tester's case with 65,000 real links passed once. It is not kept, because it took over 5 minutes on a busy machine.

**Cost.** The report omits the middle of such a path.

## A new server's registration blocked the map restore

**Found by:** an independent model tester.

**Symptom:** After one empty server had registered with the emptied service, `restore map` was refused.

**Cause:** The test for an empty service was that it had no servers.

**Fix:** The test is now that no group has had members. Once a server has shown a newer map, the leader accepts no
registration or other change. A server that registered earlier is kept under a new ID: its process exits, and joins at
its next start.

**Test:** `tests/regressions/restore/test_registration_blocks_map_restore.py`. `state::tests::restores` covers the new
ID.

**Cost:** None.

## A repeated restore succeeded without restoring

An independent model tester renamed a restored file, and ran `restore namespace` again. It succeeded and changed nothing,
because every part of the last backup counted as a repetition.

The leader now refuses the first part once a session has opened, or `release-data` has run, since that restore. The command
still prints the stored list, because the run that finished may have been interrupted before it did so.

`tests/regressions/restore/test_repeated_restore_reports_success.py` shows it.

## Emptied members created no service after a replacement

**Found by:** an independent model tester.

**Symptom:** `restore` found no leader, although all five members ran.

**Cause:** Only the member with the lowest address creates a service, and not if its file has `join_existing` or lists a
removed member.

**Fix:** If all members in the operator's file have stayed empty for 10 s, the restore makes them create the service. It
names those that do not answer, and is refused while a member with state calls the founder. Automatic creation is not
relaxed.

**Test:** `tests/regressions/restore/test_restore_after_member_replacement.py`.

**Cost:** None.

## A restore did not fence the lost namespace

Independent model testers found these. The cases are in `tests/regressions/restore/`.

| Case | How it showed | Cause |
|---|---|---|
| `restore_does_not_fence_old_sessions` | Resumed mounts overwrote data that was saved after the restore | The lost sessions never entered the map's `ended_sessions` |
| `second_restore_repeats_ids` | New files showed other files' bytes in their holes, and `fsync` hung | Each restore of one backup computed the same first ID and generation |
| `second_restore_deletes_data` | The files of a newer backup were deleted without `release-data` | Their IDs were issued again, and then had no inode |

### Fix

The first part of a restore sets the inode, data and session counters to one base: 2^44 above the clock's value, the backup's
counter and the map's last ended session. The map then ends the sessions from 0 to the base, in a new epoch. That range is
also the record from which the next restore takes its base, and by which a replaced namespace recognizes itself.

`ended_sessions` exists in every feature version, so this works before `upgrade finish`, and servers of earlier releases
enforce it. The base is committed before the map's change, which makes a repeated or delayed fence harmless.

| Rejected | Why |
|---|---|
| The highest ID in the servers' survey | It misses servers that are down, and reserved IDs |
| A fence when an empty service is formatted | A second service that starts by mistake would evict the real one's clients |
| A fence before the first part | A restore that is refused would have evicted everyone |

### Cost

A restore needs the map service, and this release on its leader and on every metadata member. Those members cannot return to
an earlier release afterwards, because their logs have new kinds of changes.

## A cut-off mount read its cache after a restore

An independent model tester found it. The mount returned data that another mount had replaced and saved after the restore.
The restore had ended the mount's session on the servers, but the mount still had a lease of the lost service.

The leader now applies the last part 22 s after its fence: 20 s for the leases, and 2 s in which a leader of the previous
namespace that still runs reads the fence. Every restore takes that long, because nothing records whether a client existed.
Previous members that run and cannot reach the map service still renew leases, so the procedure stops them first.

`tests/regressions/restore/test_cut_off_mount_reads_cache_after_restore.py` shows it.

## A restore beside a partly lost group returned zeros

**Found by:** an independent model tester.

**Symptom:** A file was shrunk after the backup, and its groups then lost their older data. The restore did not list it, and
the removed bytes read as zeros.

**Cause:** The survey skipped every group with lost data, although its members still served the truncation's tombstone.

**Fix:** The survey takes the tombstones and log ends of each member of such a group that is up.

**Test:** `tests/regressions/restore/test_restore_ignores_lost_group.py`.

**Cost:** None.

## A restore did not start a new deletion log

| Case in `tests/regressions/restore/` | Found by | How it showed | Cause |
|---|---|---|---|
| `restore_skips_deletions` | An independent model tester | A server kept deleted files, and `verify` reported unequal copies | With a cursor from the lost log, it skipped to the end of the new one |
| `deletion_follows_restore` | Reading, for the fix of the first | Restored files read as zeros | The backup was restored into a namespace whose files had all been deleted, and lagging servers then applied those deletions |

The log now restarts at the restore's base, which exceeds every earlier cursor. A server with another cursor reads it from its
start, because the check of all stored files ignores restored ones until `release-data`.

The cost: if the members were not emptied, the old entries stay in their databases unused.

## A restore missed deletions, and the files read as zeros

An independent model tester found the first case. I found the other two by reading, and then reproduced them. A deletion is
outside a group's history, so a copy that has applied one still counts as complete.

| Case in `tests/regressions/restore/` | The only server that had applied the deletion | Fix |
|---|---|---|
| `restore_misses_deletion_on_down_server` | Was down | The restore is refused while a member or former member does not answer |
| `restore_misses_deletion_outside_group[source]` | Was a former member, which the survey did not ask. Backfill copied its holes | The restore compares the extents of every copy |
| `restore_misses_deletion_outside_group[target]` | Had no copy, and no link to the new metadata service. It joined later, and dropped the file from its backfill | The restore's fence in the map ends a server's memory of deletions, and its unapplied replies |

`restore_during_migration` checks that the comparison lists no intact file.

Comparing only the lists of files would not do: an incomplete copy lacks files without any deletion, and a backfill from two
sources can leave half of a file.

| Rejected | Why |
|---|---|
| Discard the copies of servers that are down | It can leave one copy, directly after a disaster |
| Require a finished migration | A full pool or a corrupt block would block the restore, and only the restore lets the operator delete files |

### Cost

With a server down, the restore waits for its return, its repair or `server remove --lost`. Every storage server must run this
release. The command reads the index entry of every extent of every copy, which I did not measure on a large pool.

## The report of a restore omitted files

Independent model testers found two bugs.

| Case in `tests/regressions/restore/` | How it showed | Cause | Fix |
|---|---|---|---|
| `interrupted_restore_omits_list` | After `SIGINT`, the second run listed 1,904 of 6,000 omitted or shortened files | The list was only in the command's memory, and adjusted files no longer need an adjustment | The service stores the list before the first adjustment, and every run prints the stored one |
| `restore_list_drops_non_utf8_name` | One of two Latin-1 names was missing | Both became the same string with a replacement character | Such a path is printed with `\x` escapes |

Storing each line with its adjustment would miss the other names of a shortened file, if they are in the next batch.

The list stays in the service's database, outside its backups, and takes about the length of its paths.

## A restore revived deleted bytes

An independent model tester found it. Files were empty at the backup, and were then written and deleted while one server was
down. After the restore, that server's copies showed in the files' holes, and `verify` reported unequal copies.

The deletion was only in the lost log, and the restore made the data ID live again. Now a restored file of which no surveyed
copy has anything gets a new data ID. The old one stays until `release-data`. A file in a group that has lost data keeps its
ID, because its holes there must give `EIO`.

`tests/regressions/restore/test_restore_revives_deleted_data.py` shows it. The cost is one more update for each empty file
of a restore, which I did not measure.

The case failed again, in `verify`, once the server had to [return before the restore](#a-restore-missed-deletions-and-the-files-read-as-zeros). The survey
then found its bytes, so the files kept their IDs, and the trim at the first open skipped each group whose primary had nothing.
A partly deleted file now gets a new ID if it is empty, and otherwise moves to the quarantine directory.

## A restored file had too few blocks, and `tar --sparse` archived zeros

**Found by** an independent model tester.

**Symptom.** A file's holes were written after the backup. After the restore, `read` returned the data, but `st_blocks` was 0.

**Cause.** The restore kept the backup's `allocated_bytes`, although the storage servers have the later writes.

**Fix.** The leader sets it to the size before it proposes a part, so members of all releases apply the same values. A file of which
no server has anything still gets 0.

**Test.** The regression case `restore_understates_blocks`.

**Cost.** A restored sparse file with any data counts with its whole size in `du`, and `tar --sparse` archives its holes as data.

## A restore accepted the saved map of a server that had long been down

**Found by:** an independent model tester, who checked the saved map.

**Symptom:** One server had missed the pool's growth from three servers. Its map was restored, and saved files read as
old data or zeros. Saving the map had made this reachable after a crash.

**Cause:** The limit of two silent servers counted only the servers of the stale map. Those two had formed groups with
servers that it did not list.

**Fix:** Unless every server answers, at least three must. Three cannot all have been left behind within the failure
model. `--accept-stale-data` overrides the rule for servers whose disks are gone.

**Test:** `tests/regressions/restore/test_restore_uses_stale_saved_map.py`.

**Cost:** A pool of three or four servers needs the option if fewer than three are left.

## A restore waited for storage servers that had just failed

**Found by:** CI.

**Symptom:** Directly after a crash of all storage servers, `restore namespace` waited at its fence instead of naming them.

**Cause:** The fence [needs the servers](emptied-services.md#replaced-map-members-that-resumed-received-the-evictions). The check before it trusted the map, which still showed them as up.

**Fix:** The check also counts a server that does not answer as down.

**Test:** `metadata::backup_restores_a_lost_namespace_and_keeps_newer_data`.

**Cost:** None. If the servers fail after the check, the command times out, and can be repeated.
