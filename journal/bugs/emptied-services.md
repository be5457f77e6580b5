# Emptied and replaced services

A service without its state, or one that had been replaced, acted as the authority.

## A cut-off founder created a second service

**Found by:** a model developer, by reading.

**Symptom:** Both services had been extended from one member. That machine started with empty disks and no network. Its
members created new services, and never rejoined the old ones.

**Cause:** Four seconds of silence counted as proof that no service existed.

**Fix:** A founder with fewer than three initial members needs evidence of a new cluster. For the map service, three new
stores must have found no leader for 1.5 s. For the metadata service, the map must record no namespace. One store would
not do, because it can share the founder's machine. The restore commands still create an emptied service.

**Test:** `test_cut_off_first_member_rejoins` in `tests/regressions/services/test_first_member_creates_empty_service.py`.

**Cost:** A new cluster with one or two map members answers only once three storage servers run.

## An emptied map service accepted revoked credentials

**Found by:** the developers, who had documented it as a limit.

**Symptom:** A revoked administrator could run `restore map`.

**Cause:** Only the lost state had the revocations.

**Fix:** The servers' offers carry the revoked IDs, and the leader refuses them from then on. `restore map` and
`credential revoke` first wait for the offers, and check their caller against those and the backup.

**Test:** `tests/regressions/restore/test_empty_map_accepts_revoked_credential.py`.

**Second fix:** With all storage servers stopped, a revoked administrator could remove members, which outlasted the restore.
The service now refuses that while its map has no server.

**Cost:** `credential revoke` needs a storage server that runs or has registered. A new cluster must start one before it
changes the members of the map service.

**What remains:** Until the first offer arrives, a revoked administrator can query and configure the empty map, and a revoked
storage server can register or offer a map. No complete fix exists: without a node that has the revocations, the service
cannot be told from that of a new cluster, which must accept these requests. An expected failure in the same file shows it.

## A founder that lost its disk created a second service

**Found by:** an independent model tester.

**Symptom:** In a service that was extended from one member, that member restarted empty and served an empty file
system.

**Cause:** A service was created whenever the addresses in the founder's file were empty, although they were no longer a
majority.

**Fix:** No member creates a service while Raft requests for an earlier member arrive at its address. With fewer than
three initial members, the founder also waits until no other node has called it for 4 s. A leader, a candidate and a
restarted member all call within that time. An explicit bootstrap command would need no timing, but would change how
every cluster is installed.

**Test:** `tests/regressions/services/test_first_member_creates_empty_service.py`.

**Cost:** A new service of one or two members starts 4 s later.

**What remained:** [a founder that is cut off](#a-cut-off-founder-created-a-second-service).

## A mount kept the group count of an emptied map service

**Found by:** an independent model tester.

**Symptom:** A mount started before `restore map`. Afterwards its `fsync` never returned, and the health was `ok`.

**Cause:** The emptied service formatted its default number of groups, and served it. A writer keeps the first count.

**Fix:** A map without servers gives clients no routing, so they wait for the restore.

**Test:** `tests/regressions/restore/test_mount_keeps_group_count_of_empty_map.py`.

**Cost:** A mount that starts beside an emptied map service waits.

## The health of an emptied metadata service was `ok`

An independent model tester found it. The diagnosis `restore_awaited` did not lower the health. It now makes it `unavailable`.

The cost: a script that waits for `ok` before `restore namespace` must wait until that diagnosis is the only one, as two tests
now do. `tests/regressions/restore/test_health_of_unusable_namespace.py` shows it.

## Map members that returned after a restore formed a second service

**Found by:** an independent model tester.

**Symptom:** Three members were given up, and `restore map` created a new service. They then started with their disks. Both
services led the pool, and saved files read as zeros.

**Cause:** An outdated service took over any newer map of the servers, also one that another running service owned.

**Fix:** A restore adds a million to the epoch. A leader that finds a server half of that ahead exits instead of taking
over. While it waits for its servers after a restart, it asks them for their epochs. A service ID in the map was not
built, because it would work only from feature version 3.

**Test:** `tests/regressions/restore/test_lost_map_members_return.py`.

**Cost:** Members that all return on disks from before a restore or a takeover need `restore map`.

## A backup of an empty map service ended every storage server

**Found by:** an independent model tester.

**Symptom:** A periodic `backup map` of the emptied service replaced the good backup. Its restore succeeded, and all
servers exited with the last group table.

**Cause:** The restore asked only the servers in the backup, so no answer at all was enough. A server applied a map
before it checked that the map had it.

**Fix:** `backup map` is refused unless a group has had members. A restore needs a server's group table. A server checks
its own row before it saves or applies a map.

**Test:** `tests/regressions/restore/test_map_backup_without_servers.py`.

**Cost:** A new cluster has no map backup until `server add`.

## An emptied metadata service was authoritative

Independent model testers found these. The cases are in `tests/regressions/restore/`.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `namespace_restore_before_map_deletes_data` | The restore omitted every file, and the servers deleted them | The survey skipped groups without a configuration, and omitting a file logged its deletion | The restore first checks the backup's groups against the map. Omitting a file deletes nothing |
| `namespace_backup_beside_empty_map` | The backup's restore returned zeros | The same survey, at the backup | A survey needs a map that is in use |
| `release_data_without_restore` | The servers deleted every file | No check | The leader needs a finished restore. `restore empty-namespace` is the explicit way to give everything up |
| `emptied_metadata_service` | A scheduled backup replaced the only good one; mounts got `ENOENT` for saved files | Any formatted service counted as the cluster's | The map records the namespace's ID |
| `namespace_restore_during_upgrade` | Clients of 0.1.0 were locked out | An empty service took the latest feature version | It starts at version 1, and takes the map's at its first session or restore |
| `backup_replaces_link` | A backup replaced a symbolic link, not its target | The final rename | The path is resolved, and must be a regular file |

### Design

A namespace that has never had a session asks the map service before its first one. A used one has had that consent, so it
serves while the map service is down, and stops when it learns that it was replaced. Before feature version 3 the map
cannot store the ID, so an unused namespace is refused if any session has ended or any server has data.

The refusals are in the leader. A refusal in an existing replicated change would make members of two releases diverge.

### Cost

The first mount of a new cluster waits until a storage server has registered. A restarted metadata member reports no
deletion until it has reached the map service once. Each member asks that service once a second. I measured none of these.

## `server remove` on an emptied map service revoked running servers

**Found by:** an independent model tester.

**Symptom:** The command reported no change, and revoked the credentials in the files beside `--config`.

**Cause:** A credential without a row was taken for one of an earlier release.

**Fix:** Changes of servers are refused once the loss is known. Without a group table, the command revokes nothing, and
`credential revoke` of a node needs `--force`.

**Test:** `tests/regressions/restore/test_remove_on_empty_map_ends_servers.py`.

**Cost:** None.

## Truncations hung after all map members had been replaced

- **Found by:** an independent model tester. Shrinking a file, and reading a dead mount's file, never returned.
- **Cause:** the metadata leader loaded its first routing map at its first truncation, from the configured map members only.
- **Fix:** the leader follows the map all the time, from the current map members and from the storage servers that announce
  themselves to it. A mount whose sources fail three times in a row gets those addresses from the leader.
- **Test:** `test_replaced_map_members_hang_truncation.py` in `tests/regressions`.
- **Cost:** the leader keeps one poll open at one storage server; not measured.

## Replaced metadata members served while they did not reach the map service

**Found by:** a model developer, who checked the [wait after a pause](#a-replaced-metadata-service-confirmed-changes-after-a-pause).

**Symptom:** `restore namespace` replaced members that were cut off from the map service, or that restarted during its outage.
A `mkdir` of their old mount succeeded, and the restored namespace lacked it.

**Cause:** A failed query of the map service counted like an answer, so that I/O would continue during an outage.

**Fix:** A leader serves clients for 20 s after the start of a query that would have shown a restore, which takes longer. If the
map service is silent or empty, it asks a majority of the storage servers that have copies. A leader without either
transfers the leadership after 10 s. Operators' requests, such as a backup, need no confirmation. It needs feature version 3.

A renewal also shortens the lease by the age of the confirmation. Without that, an old mount read its cache for up to 18 s
after the restore.

Members that were paused during an outage of the map service now serve again before its end.

**Test:** `tests/regressions/restore/test_resumed_metadata_members.py`, and `test_storage_servers_confirm_namespace`.

**Rejected:** Answers from all but two servers. One failed rack would then stop all calls during an outage of the map service.

**Cost:** All calls wait while the map service and half of the storage servers are down. During an outage of the map service,
a new leader needs a few seconds more, and queries every storage server every 5 s.

**What remains:** Replaced members keep serving if most storage servers run with them, cut off from the others, and were
removed from the cluster before the restore.

## Replaced map members that resumed received the evictions

**Found by** an independent model tester.

**Symptom.** Three map members were paused, replaced with `restore map`, and resumed. Restarted metadata members recorded their
evictions there, so no storage server refused the evicted mount. It overwrote saved files in 2 of 8 evictions.

**Cause.** An eviction counted once a majority of any map service had committed it. A restore takes the map from the
storage servers, so it also dropped an eviction that had reached none. A leader looked for a restore only after a restart.

**Fix.**

| Change | It counts when |
|---|---|
| An eviction, a revocation, the fence of `restore namespace` | So many servers report its revision that every restore needs one of them |
| Any other change by an operator | The servers that answer within 1 s show no restore. Silent servers must remain removable |
| A position of the metadata log | The answer is not from before a restore that the member knows of. After a restore, the leader records its position again |

A leader without heartbeats from enough servers asks them for their epochs, and exits if one shows a restore.

**Test.** `test_resumed_map_members_take_evictions` and `test_map_restore_loses_eviction`, in `tests/regressions/restore/`.

**Cost.** An eviction waits for the next heartbeats, which are 250 ms apart. It does not finish while more than two servers
are down and fewer than three are up.

**Limit.** Replaced members that reach no storage server still accept drains and settings, which have no effect.

## A replaced metadata service confirmed changes after a pause

**Found by:** a model developer, who looked for the mistake of the [resumed map members](#replaced-map-members-that-resumed-received-the-evictions).

**Symptom:** All members were paused, replaced with `restore namespace`, and resumed while the map service was down. A
`mkdir` of an old mount succeeded in the replaced namespace.

**Cause:** The members trusted the map service's last answer, however old.

**Fix:** A member that was paused for about 20 s answers no request and starts no truncation until the map service has
answered. A restore waits longer than that after its fence. Before feature version 3, the member waits at most 10 s.

**Test:** `tests/regressions/restore/test_resumed_metadata_members.py`.

That covered only a pause. [A later fix](#replaced-metadata-members-served-while-they-did-not-reach-the-map-service) covers restarts and failed links.

## A revocation on an emptied map service claimed to be in effect

**Found by:** an independent model tester.

**Symptom:** `credential revoke` succeeded, and the revoked mount kept writing until `restore map`.

**Cause:** The emptied service records the revocation for the restore, but no node follows its map.

**Fix:** The command fails, and says that the recorded revocation takes effect with the restore.

**Test:** `tests/regressions/restore/test_revocation_beside_empty_map.py`.

**Cost:** None.

## `upgrade finish` beside an emptied map service ended every older server

**Found by:** an independent model tester.

**Symptom:** The storage servers of an earlier release exited. They had the only group table, so no backup could be restored.

**Cause:** The command checked the releases of the servers in the map, and the emptied map had none.

**Fix:** `upgrade status` and `upgrade finish` fail while no group has servers.

**Test:** `tests/regressions/upgrade/test_upgrade_finish_beside_empty_map.py`.

**Cost:** They also fail in a new cluster before its first `server add`.
