# Copied and rolled-back directories

A node with old state passed as current.

## A copy of a server's file replaced that server

- **Found by:** an independent model tester. A second machine started with the file of a running server. The healthy
  server was drained, and I/O blocked for 90 s.
- **Cause:** a registration assumed that only one process can listen on an address. A node with a host name listens on
  every interface, on any machine.
- **Fix:** the leader first pings the server that is up at that address, and refuses the registration if it answers. A
  server that is paused at that moment is still replaced, and the copy is then excluded as in
  [wrong address blocks all io](failed-links.md#a-new-server-with-a-wrong-address-blocked-all-io-for-90-s).
- **Test:** `tests/regressions/servers/test_cloned_config_replaces_running_server.py`.
- **Cost:** a server that restarts after a crash, before it is marked down, waits for the probe's timeout of 0.5 s.

## A copy of a member's directory shrank its service

**Found by:** an independent model tester.

**Symptom:** The leader removed the member that had started on the copy, and the health was `ok` with four members.

**Cause:** An ID that was a member at another address was accepted as a new member.

**Fix:** The leader refuses such an ID. A member does not start on a directory whose owner has another name and another
address.

**Test:** `tests/regressions/services/test_cloned_member_directory_shrinks_service.py`.

**Cost:** None.

## Copies of member directories from before an upgrade passed as the originals

**Found by:** an independent model tester.

**Symptom:** `member continue-without` succeeded without `--accept-data-loss` on two such copies, and a saved file was gone.

**Cause:** Earlier releases write no `raft-identity`, and a directory without it counted as the original.

**Fix:** An existing directory without it counts as a copy, until its state is known to be current.

**Test:** `test_copy_from_before_upgrade`.

**Cost:** If all map members are upgraded at once while storage servers are missing, `server continue-without` needs
`--accept-stale-data`.

## A copy of a new map member's directory passed as the original

**Found by** CI, in one run of `test_three_outdated_servers_start_first`.

**Symptom.** `server continue-without` did not refuse members on old copies of their directories.

**Cause.** A member wrote `raft-identity` only up to 0.5 s after it had first reached a leader, and a directory without that
file counts as an original. In 24 runs on a busy machine, the test took its copies 0.17 to 0.98 s after the file was written.
CI kept no logs, so this cause is inferred: 18 repeats of the case passed.

**Fix.** A member records the identity when it opens a log that has none, before it takes part in the service.

**Test.** `copy_of_a_new_directory_does_not_pass_as_the_original`.

**Wrong guess.** A new leader's map looks empty until its log is applied, and an empty map needs no confirmation. 32 restarts
did not show that, because the leadership is checked right afterwards. The check now comes first, which closes the remaining gap.

**Cost.** Two more synchronous writes at a member's first start.

## A damaged `map` file hid that a directory was a copy

**Found by:** a model reviewer.

**Symptom:** None was seen. `server continue-without` would have trusted a copied directory whose `map` file was damaged.

**Cause:** Each delta has a checksum, and a changed identity counts as a copy. But a file without a valid delta was treated as
missing, which dropped the result of that comparison.

**Fix:** The result is kept, and an unreadable file counts as a copy. The identity stays the inode number and the creation time.

**Test:** `damaged_map_file_does_not_pass_as_the_original` in `crates/storage/src/map/offer.rs`.

**Cost:** After a crash, a server with an unreadable `map` file cannot continue a group alone.

## A former member's old disk counted as a copy

**Found by:** the simulator.

**Symptom:** The health, `ok-to-stop` and `remove --lost` counted a copy that a disk lacked, if that disk was newer than
its last report.

**Cause:** Only an activation compared a server's log with the group's, and a former member takes part in none.

**Fix:** Before it serves, a restarted server compares its log of each group that it has left with the durable version
in the row. If it is behind, it registers again at log position 0, which the map service records as an old disk.

**Test:** `tests/regressions/old_state/test_former_member_with_old_disk.py`.

**Cost:** None.

## A map service on old disks continued from its old group table

**Found by:** a model developer, by reading.

**Symptom:** Servers that had joined since were refused, and the epoch went backward. Once the service's revision had
overtaken the servers', they would have applied its rows and discarded data.

**Cause:** Revisions of two histories were compared as numbers.

**Fix:** The leader tracks the highest revision that it has published in its term. A server of its map with a higher one
proves a lost history, even after the leader's own revision has overtaken. The leader then publishes and commits
nothing, and restores the servers' newest map with its own state as the backup.

**Test:** `tests/regressions/old_state/test_map_service_behind_its_servers.py`.

**Cost:** No change of the map until all but two servers have answered.

**What remains:** see [the overtaken revisions](#an-outdated-map-service-overtook-the-revisions-of-the-saved-maps).

## The services continued from copies of their directories

**Found by:** an independent model tester, and the developers for the map service.

| Old copies of | Command | Symptom |
|---|---|---|
| Two metadata members, with two others missing | `member continue-without` | A change from an outage of the map service was gone |
| All map members | `server continue-without` | Files that were saved under a newer map read as zeros |

**Cause:** Only the record of a clean shutdown exposed a copy, and the commands did not use even that.

**Fix:** The file `raft-identity` has the identity of the log's file, as of the last time that the directory was known to be
current. On copies, the first command needs `--accept-data-loss`, after which the namespace serves only through a restore,
which lists the files whose data is gone. The second needs `--accept-stale-data`.

**Test:** `test_change_during_map_outage.py` and `test_three_outdated_servers_start_first.py` in `tests/regressions/old_state/`.

**Cost:** Current directories that were moved to other disks need the same options, if those nodes are missing.

**What remains:** Block-level snapshots, and copies that overwrite the files in place, equal a disk that lost power, and no
running node has seen anything later. Refusing them means refusing every continuation. Each file above has an expected
failure for that. `--accept-stale-data` lists no files, because the old map does not say which groups have changed.

## The map service waited for servers without need

**Found by:** an independent model tester, who checked the [wait after a restart](#three-outdated-servers-continued-an-outdated-map).

| Symptom | Cause | Fix |
|---|---|---|
| After a sequential shutdown, 7 of 8 servers did not confirm the map | Servers that were down and in no group did not count | Every answer counts |
| The restart of the leader alone stopped the service while a server was down | It was elected again, and only followers adopted a confirmation | The leader asks its followers |
| `locate --damaged` listed nothing during the wait | No server is marked down then | It fails, and `ok-to-stop` refuses |

**Test:** `tests/regressions/services/test_waits_for_witnesses.py`.

**Cost:** None.

## The map service continued from copies if its leader was not one of them

**Found by** the developers, in a review.

**Symptom.** Three members returned on old copies, beside two that had been stopped since the copies were taken. If one of
those two became the leader, `server continue-without` accepted the old map.

**Cause.** The leader checked only its own directory.

**Fix.** It asks every member.

**Test.** `test_three_outdated_servers_start_first[3]`, which failed 1 of 6 runs without the fix.

**Cost.** One member on a copy makes the command need `--accept-stale-data` while the service waits for storage servers.

## An outdated map service overtook the revisions of the saved maps

**Found by:** an independent model tester, who checked the takeover.

**Symptom:** All map members started on old disks, and two servers with equally old maps started first. The service
never took over the other servers' map, and saved files read as zeros.

**Cause:** The registrations of those two raised the published revision above that of the lost history.

**Fix:** A registration also has the last activation epoch of the saved map. An activation needs three servers, so two
stale ones cannot raise it. Maps are compared by that epoch first.

**Test:** `tests/regressions/old_state/test_outdated_map_overtakes_saved_maps.py`.

**Cost:** None.

**What remained:** [three stale servers](#three-outdated-servers-continued-an-outdated-map).

## A storage directory that `rsync` had restored passed as current

**Found by:** a model developer, who looked for the mistake of the [members' directories](#a-member-directory-that-rsync-had-restored-passed-as-current).

**Symptom:** After `server continue-without` without `--accept-stale-data`, a saved file had its older contents.

**Cause:** Only the file `map` exposed a copy. It had not changed, so `rsync` kept it.

**Fix:** A journal file whose last write precedes its creation also exposes a copy. The server records that in `map` before it
opens the store.

**Test:** `test_server_continuation_from_rsync_copies`.

**Cost:** A clock that is set back can make a crashed server count as a copy for one start.

**What remains:** `rsync --checksum` without `--times`, or a file system without creation times, is like an overwrite in place.

## A member directory that `rsync` had restored passed as current

**Found by:** an independent model tester, who checked the [detection of copies](#the-services-continued-from-copies-of-their-directories).

**Symptom:** `member continue-without` succeeded without `--accept-data-loss`, and a saved directory was gone.

**Cause:** `raft-identity` covered only `raft-log`. Small appends change only its journal and its commit count, so `rsync` kept that file.

**Fix:** The identity covers all three files. `raft-state` follows from them.

**Test:** `test_rsync_copy_passes_as_current`.

**Cost:** None.

## `server continue-without` served the data of old disks

**Found by:** the developers, who had documented it as a risk.

**Symptom:** Saved data read as older bytes and zeros, without an error. `server remove --lost` of the other members had
the same effect.

**Cause:** The command continued from any disk, also a known old one. A copy that was newer than the last reported log
position was not known to be old.

**Fix:** A server detects a copy of its files by the identity of the file `map`. A group whose remaining members all
have old disks, or copies after a crash, does not continue: its files are listed as damaged, and give `EIO` after
`discard-lost-data`. `--accept-stale-data` remains for an operator who prefers old data to none. Treating every copy as
an old disk was rejected by reading: moving a crashed cluster to new disks would make all of it unreadable.

**Test:** `tests/regressions/old_state/test_server_continuation_reads_old_data.py`. Also
`old_disks::data_that_two_old_disks_may_lack_is_listed_and_fails_after_the_loss_of_the_third_member` and
`state::tests::restarts`.

**Cost:** Without the option, all older data of such a group is unreadable. Only the missing server knows which ranges
have changed.

**What remains:** A block-level snapshot that is newer than the server's last report to the map service has the same
bytes as a disk that lost power at that moment, and no running node has seen anything later. No rule can tell them
apart, so the command would have to refuse every power loss with a missing server.
`test_server_continuation_from_snapshots.py` shows it. A witness would need each save's log positions on three servers,
which no message to either service carries. A former member's diverged copy, which can turn such older data into zeros,
arises only from this case or from `--accept-stale-data`.

## Swapped directories drained a server and exchanged two racks

- **Found by:** an independent model tester. Two stopped servers got each other's directories. Both started, one was
  drained, and each counted as being in the other's rack, without a diagnosis.
- **Cause:** a known store under another server's name superseded that server.
- **Fix:** the leader refuses a known store under the name of another server that is in service. A replaced store may
  still return under its own name.
- **Test:** `tests/regressions/servers/test_swapped_stores_drain_a_server.py`.
- **Cost:** none.

## `status` advised a discard although old disks had the data

**Found by:** a regression case that restarted all three servers on copies of their directories. In 4 of 20 runs, the health never
returned to `ok`.

**Cause:** That wait is the design. If a heartbeat has followed a copy, its disk is known to be old, and the other copies prove
nothing. But `status` said that no copy was left, and named only `discard-lost-data`, which deletes what the old disks have.
In 7 of 7 such runs, `server continue-without --accept-stale-data` restored the health and the file saved before the copies.

**Fix:** The remedy names that command first, with the servers.

**Test:** `status_offers_a_continuation_if_all_members_have_old_disks`.

## Three outdated servers continued an outdated map

**Found by:** a model developer, by reading.

**Symptom:** One rack was stopped, and the others stored more files. All map members returned on disks from before, and
that rack started first. The files read as zeros.

**Cause:** The service acted on its map until a server disproved it. Three servers suffice to activate every group.

**Fix:** A leader that has followed no other since its start commits nothing until enough servers have shown that they
have no newer map. The rule is that of `restore map`. It needs no stored field and no new message. Letting only the
groups with a missing member wait was rejected by reasoning: the other groups would raise the revision and the activation
epoch, and the two histories could no longer be ordered.

**Test:** `tests/regressions/old_state/test_three_outdated_servers_start_first.py`.

**Cost:** If the map service restarts while three servers are missing, or fewer than three run, the whole cluster waits for
them or for `server continue-without`. That command trusts the members' disks.

## The metadata service replied without its witness

**Found by:** a model developer, by reading.

**Symptom:** A directory was created while the map service and some metadata members were down. Two other members returned
on old disks. `member continue-without` succeeded, and the directory was gone.

**Cause:** The leader waited for the witness only after it had noticed that two members lagged, and for at most 1 s.

**Fix:** Each reply waits until four of five members have the entry, or the map service has recorded its position. So do
deletions and truncations on the storage servers: an independent model tester had found an unrecorded `unlink` whose file
returned as zeros.

**Failed attempt:** Requiring all five also covers two missing members. But with one member down, every call then waited for
the map service, as that tester showed. That ordinary fault is far likelier, so this part was undone.

**Test:** `tests/regressions/old_state/test_change_during_map_outage.py`. Two missing members needed [another fix](#the-services-continued-from-copies-of-their-directories).

**Cost:** A change waits for the fourth member instead of the third. While two are down, opens and changes wait for the map
service. A leader that does not reach it for 20 s gives up its leadership. That check at first began only after the term's
first commit, so a leader that was elected again waited for ever; a repeated test run showed it.

After a clean stop with a member missing, the service still starts only once the map service answers. The four disks equal
those of `test_snapshot_passes_as_clean_shutdown.py`, so no rule among the members can avoid that wait.
