# Members, credentials and upgrades

A change of a service's members, credentials or version reached only some of the processes.

## Saves were not announced for 2 s after `upgrade finish`

An independent model tester found mappings that missed saved writes directly after an upgrade from feature version 1
(`stale_mapping_after_upgrade_finish`). A client learns the version only from the reply to its long poll.

A client that still knows version 1 now asks for the version at each save of a shared file. That costs one request per
such save until the upgrade is finished. I did not measure it.

## `init` failed after the documented replacement of a member

**Found by** an independent model tester.

**Symptom.** After the `[cluster]` table of all files was updated, `init` refused the replaced member's file.

**Cause.** The procedure in [operations.md](../../docs/operators/operations.md) omitted the deletion of that file.

**Fix.** It has that step. The code is unchanged, so there is no cost.

**Test.** None fails without it. The regression harness's `replace_member` follows the corrected procedure.

## `init` gave the first two hosts no failure domain

- **Found by:** an independent model tester. With one `init` per host, the failure of the first host made 4 to 6 of 3,000
  files unreadable, after the health `ok`.
- **Cause:** `init` wrote the host as the failure domain only once it knew three hosts, and never changes existing files.
- **Fix:** it always writes the host. The exception is a trial cluster whose nodes, including the services, all have one
  loopback address; no other machine can join that. Rewriting earlier files would not reach the copies on the servers.
- **Test:** `tests/regressions/servers/test_init_omits_host_domains.py`.
- **Cost:** `server add` is refused on fewer than three hosts, until the operator sets racks. Existing clusters need the
  changelog's upgrade step.

## A journal overflow locked out the previous release for good

**Found by:** a model reviewer.

**Symptom:** If a server's first directory was full once before `upgrade finish`, the previous release refused the store.

**Cause:** The overflow raises a label to format 3, because earlier releases would ignore that journal file. Nothing
lowered it, and the journal stayed there until a snapshot was due for another reason.

**Fix:** An overflow makes a snapshot due. Once that has removed the file, the label gets the first directory's version
again. Forbidding the overflow before `upgrade finish` was rejected: a store that the previous release has left
deadlocked could then never be upgraded.

**Test:** `labels_regain_their_format_version_after_a_journal_overflow` in the store's tests.

**Cost:** One more snapshot. While the first directory is full, the previous release still refuses the store.

## A restarted map member could not decode an entry

**Found by:** 1 of 20 runs of `member_restarts::suggested_command_continues_without_a_member_that_rejoins_later`.

**Symptom:** All members of a new cluster were killed, and the service continued without `map-4`. At its start, that
member exited with `BadOption` while it applied entry 7 of term 1. The other four had started normally.

**Cause:** very probably a build that replaced the executable during the test, and added a stored field to the unreleased
version 3. A member that ran `10c22e3` and restarts with a later build exits with the same error. With an unchanged executable,
the test passed 40 of 40 runs.

## `member add` hung for a member that had moved with its directory

**Found by:** an independent model tester.

**Symptom:** The command gave no output for minutes, and delayed later changes.

**Cause:** The leader waited for the old address for 9 s, and the command abandoned each attempt after 5 s.

**Fix:** The leader refuses the directory at once. The command allows 20 s for an attempt, and a failed addition removes
its learner.

**Test:** `tests/regressions/services/test_member_add_hangs_after_address_change.py`.

**Cost:** A member that moves needs an empty directory.

## Member commands shrank a service without a report

**Found by:** an independent model tester.

**Symptom:** `member add --replace` with a member's address left four members, and the health was `ok`. A mistyped name
added a sixth.

**Cause:** Only a reachable majority was checked, and the health did not count members.

**Fix:** Both mistakes are refused. The health is `degraded` while a service has fewer than five voters. `member remove`
keeps no lower limit, because a small service is a valid choice.

**Test:** `tests/regressions/services/test_member_commands_shrink_service.py`.

**Cost:** A cluster with small services is never `ok`.

## A member that had moved with its directory became an unreachable leader

**Found by:** an independent model tester.

**Symptom:** After the leader's restart at a new address, calls blocked although four members ran at their addresses.

**Cause:** It won the election over its outgoing connections, and the followers directed callers to its recorded
address.

**Fix:** A member whose `node.address` differs from the recorded one takes no part until it answers there. Refusing the
start was rejected by reading: `member add` may have recorded another spelling of the same address.

**Test:** `tests/regressions/services/test_moved_member_becomes_unreachable_leader.py`.

**Cost:** A member with such a spelling must be able to reach itself through it.

## Running processes did not learn new service members

- **Found by:** an independent model tester. After four followers had been replaced, the crash of the leader disconnected
  every mount or storage server for good. So did the crash of the one member that a mount's file listed.
- **Cause:** `ServiceClient` learned addresses only from redirects, and a stable leader sends none.
- **Fix:** every `ServiceClient` asks its leader for the members at once, and then every 3 s.
- **Test:** `test_new_members_not_learned.py` in `tests/regressions`, and
  `client_of_a_stable_leader_learns_the_other_members` in `transport`.
- **Cost:** one small request per connection to a leader every 3 s; not measured.

## A repeated `server remove` revoked the successor's credential

**Found by:** an independent model tester, by reading. A model developer reproduced it.

**Symptom:** After `server remove NAME` and `credential issue NAME`, the same removal revoked the new credential.

**Cause:** The removal revoked every credential with that name that no registered server used.

**Fix:** It revokes nothing more if the server is removed and a credential with its name is revoked.

**Test:** `test_repeated_removal_revokes_credential`.

**Cost:** None.

## The leader added a member again that the operator had replaced

The simulator found this (`random_faults`, seed 39748 at `75473a1`): after a power loss, the map service waited for ever for a
retired member, and `status` got no answer.

That member had restarted with an empty directory while `member add --replace` was running for it. The leader's own swap
waited for the lock of that command, and then added the address as a fourth voter. The swap now checks, under the lock,
that the old member is still in the service.

Test: `empty_member_is_not_swapped_in_after_its_replacement`. There is no cost.

## A revocation counted before any storage server had saved it

**Found by:** an independent model tester, by reading. A model developer reproduced it.

**Symptom:** While the servers could not write their maps, `credential revoke` and `server remove` reported a revocation. After
a restart of the servers and `restore map`, the credential was valid.

**Cause:** Heartbeats reported the revision in memory. `server remove` did not wait for them at all.

**Fix:** Heartbeats also report the saved revision. Revocations, evictions and the fence of a restore wait for that.
`server remove` waits like `credential revoke`, and says so if too few servers are up.

**Test:** `test_revocation_is_not_saved`.

**Cost:** Those steps wait for one more sync, and do not finish while most servers of a small pool cannot write their maps.

## `credential revoke` ended a running member

**Found by:** an independent model tester.

**Symptom:** A member that shared the credential of a replaced one exited, without `--force`.

**Cause:** A credential's row has one name, and only the member of that name was checked.

**Fix:** The command connects to each member, and compares the credential that it presents.

**Test:** `tests/regressions/access/test_revoke_ends_running_member.py`.

**Cost:** None.

## A revocation succeeded without any storage server

**Found by:** an independent model tester.

**Symptom:** The map members restarted while the storage servers were down. `credential revoke` succeeded, and a later
`restore map` made the credential valid again.

**Cause:** A service that waited for its servers skipped the [wait for their confirmation](emptied-services.md#replaced-map-members-that-resumed-received-the-evictions).

**Fix:** Only an emptied service skips it, because its restore keeps the revocation. Otherwise the command fails.

**Test:** `tests/regressions/restore/test_unconfirmed_revocation_is_lost.py`.

**Cost:** The command must be repeated once the servers are up.

## Commands during an upgrade

Independent model testers found these. The cases are in `tests/regressions/restore/` and `tests/regressions/upgrade/`.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `upgrade_misses_evicted_mount` | `upgrade finish` locked out an idle mount of 0.1.0 | It had been evicted, and opens its next session only for its next call | The metadata members also count the open connections of earlier clients |
| `upgrade_finish_ends_running_servers` | `upgrade finish` ended three running servers of 0.1.0 | Only the operator's machine could not reach them, and silent nodes were ignored | It is refused for a silent node that the cluster sees as up |
| `remove_lost_unguarded_during_upgrade` | `server remove --lost` gave up last copies without `--accept-data-loss` | The check is in the map leader, and 0.1.0 lacks it | The command is refused with such a leader |
| `status_unavailable_during_upgrade` | The health was `unavailable` with a metadata leader of 0.1.0 | An unknown method is retried unless every member refuses it | The command first asks for the leader's release |

An earlier mount that was evicted before the metadata members restarted has neither a session nor a connection, and sends
nothing. No node can see it, so it is still locked out, and needs a remount. It has no unsaved data.
