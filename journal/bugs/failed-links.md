# Failed links and wrong addresses

Two healthy nodes could not reach each other, and nothing took another path.

## A command failed while only its link to the leader was down

- **Found by:** a developer, as the remainder of [the same bug of mounts](#one-failed-link-to-the-metadata-leader-evicted-a-mount).
- **Symptom:** each command timed out, although it reached all followers.
- **Cause:** followers do not forward an administrator's requests.
- **Fix:** the follower that has named the leader copies the bytes of the command's TLS connection. The leader authenticates the
  command itself. Only an administrator can open such a tunnel, and only to the follower's leader.
- **Test:** `tests/regressions/services/test_command_without_leader_link.py`.
- **Cost:** a connection over a link that drops packets starts 500 ms late. A command can notice a dead leader up to 3 s later,
  if that follower is silent too. Followers of earlier releases open no tunnels.

| Rejected | Why |
|---|---|
| A follower forwards the request | Any holder of a server's credential could then act as an administrator |
| The command asks a follower to take the leadership | Each `status` from a badly connected machine could cause an election |

## All healthy servers were excluded in place of one that could not send

**Found by:** repeated runs of `tests/regressions/servers/test_server_that_cannot_send_blocks_writes.py`.

**Symptom:** Six of seven servers became partitioned, and writes waited for over 120 s.

**Cause:** The faulty server's pairs reached the timeout one at a time, and each single pair excluded its higher ID. An earlier
verdict then outranked the number of failed links, so the mistake lasted.

**Fix:** The number of links that have failed for 2 s ranks first, also if they have not reached the timeout. Newer ones break ties.

**Test:** `server_whose_links_fail_in_turn_ends_as_the_only_partitioned_one`.

**Cost:** A verdict can move to the other server of a pair, which changes its groups once more.

## A leader whose large packets were dropped kept its leadership

**Found by** an independent model tester.

**Symptom.** The leader's links drop packets of over 1,500 bytes, as with jumbo frames on a switch port without them. The map
service then replaced no failed server, and large metadata calls blocked, without a time limit.

**Cause.** Heartbeats are small and have their own connection, so they kept the followers from an election.

**Fix.** Between members of this release, vote requests have 10 KiB of padding, and so has one heartbeat and one append in
each second. Padding only the heartbeats was not enough: another tester kept the leader with five `utime` calls a second. Detecting
a stalled log instead would miss replies that never arrive.

**Test.** `tests/regressions/services/test_large_packet_loss_blocks_service.py` and `test_small_commits_keep_faulty_leader.py`.
All five cases timed out without the fix.

**Limit**, from reading. A path that drops only the large packets *toward* the leader is not detected.

**Cost.** By calculation, each leader sends up to 80 KiB/s more.

## One failed link to the metadata leader evicted a mount

- **Found by:** an independent model tester. The mount reached all four followers, but lost its unsaved writes and its locks.
- **Cause:** followers only redirected, so every request needed the direct link.
- **Fix:** if a follower names a leader that the caller has failed to reach, the caller asks it to forward the request. The
  leader checks the caller's role and credential again. Forwarding only renewals was rejected: a blocked mount would keep
  its locks. Administrators' methods are not forwarded, because a follower has the role of a storage server, which must not
  be able to confer more. `status` names a leader that has had forwarded requests of one credential for 15 s.
- **Test:** `test_leader_link_evicts_mount.py` in `tests/regressions`, the simulator's
  `client_cut_off_from_the_metadata_leader`, and `forwarding.rs` in `transport`.
- **Cost:** one more hop while the link is down, and one failed forward per retry during an election; not measured.

## A leader without a quorum blocked the election

- **Found by:** an independent model tester. One follower was down, and the leader reached only one of the three others.
  Those three elected nobody.
- **Cause:** the leader stopped serving, but kept sending heartbeats, so that one follower refused every pre-vote.
- **Fix:** after 1.8 s without a quorum, the leader alternates 0.9 s with heartbeats and 2.7 s without. openraft's
  `quorum_loss_probe_interval` was rejected: it starts after 0.9 s, before the followers' election timeout, so a short pause
  of the leader would cause an election.
- **Test:** `test_leader_without_quorum_blocks_election.py` in `tests/regressions`, and the simulator's
  `leader_that_reaches_a_minority`.
- **Cost:** a majority that returns while heartbeats are suspended holds an election, or waits up to 2.7 s; not measured.

## One failed link between the two leaders blocked all evictions

- **Found by:** an independent model tester. A dead mount kept its lock for as long as the link was down, with the health `ok`.
- **Cause:** the map service must record an eviction, and only its leader could be called.
- **Fix:** [followers forward](#one-failed-link-to-the-metadata-leader-evicted-a-mount). `status` reports a metadata leader that has had no answer from
  the map service for 20 s.
- **Test:** `test_leaders_link_blocks_eviction.py` in `tests/regressions`, and the simulator's
  `metadata_leader_cut_off_from_the_map_leader`.
- **Cost:** that of forwarding.

## One failed link kept groups sealed after a crash of the pool

- **Found by:** an independent model tester. All servers were up again, and about 200 groups never became active.
- **Cause:** the candidate with the longest log needed the log end of a candidate that it could not reach.
- **Fix:** that query is [relayed](#one-failed-link-kept-groups-sealed-after-two-crashes) too. Letting another candidate with an equal log
  coordinate was rejected, because two coordinators of one proposal could stage different tails.
- **Test:** `test_link_after_pool_crash_seals_groups.py` in `tests/regressions`, and the simulator's
  `failed_server_link_during_crashes`.
- **Cost:** none without a failed link.

## One failed link kept groups sealed after two crashes

- **Found by:** an independent model tester. Reads and writes blocked until the link was repaired, with the health `degraded`.
- **Cause:** the only possible coordinator could not reach a proposed member, and retried the same link without a limit.
- **Fix:** while pings to a peer fail, a random other server relays the tail and the extents that are fetched from that
  peer. The proposal keeps its one coordinator, so the model is unchanged: a relay is a part of the network. A group whose
  proposal is older than 30 s counts as unwritable, and has a diagnosis.
- **Test:** `test_link_and_two_crashes_seal_groups.py` in `tests/regressions`, the simulator's
  `failed_server_link_during_crashes`, and `group_whose_proposal_makes_no_progress_is_unwritable` in `map-service`.
- **Cost:** relayed data crosses the network twice; not measured.

## A failed link to the map leader kept a healthy server down

- **Found by:** an independent model tester. With three servers all writes blocked, and with two more crashes reads did.
- **Cause:** heartbeats and map updates needed the direct link to the leader.
- **Fix:** [followers forward](#one-failed-link-to-the-metadata-leader-evicted-a-mount) both.
- **Test:** `test_map_leader_link_blocks_io.py` in `tests/regressions`, and the simulator's
  `servers_cut_off_from_the_map_leader`.
- **Cost:** that of forwarding. The leader cannot probe such a server, so it detects a crash only by the silence.

## Shared files and truncations blocked while the map service was down

- **Found by:** an independent model tester. Appends, `stat` and shrinking truncations waited for the whole outage.
- **Cause:** a metadata leader that had not loaded a routing map knew no storage server to get one from.
- **Fix:** each storage server announces its address to the metadata leader every 2 s. Loading the map on followers was
  rejected, because it does not help a member that starts during the outage. A leader that gets announcements, but no map
  for 20 s, transfers the leadership.
- **Test:** `test_map_outage_blocks_shared_files.py` in `tests/regressions`, and the simulator's
  `metadata_restart_during_a_map_outage`.
- **Cost:** one small request per server every 2 s; not measured.

## A leader that waited for the map service evicted every mount

**Found by:** an independent model tester, who checked the [wait after a pause](emptied-services.md#a-replaced-metadata-service-confirmed-changes-after-a-pause).

**Symptom:** A member that had been paused, and did not reach the map service, became the leader. All calls waited although
four members could serve, and after the session timeout every mount was evicted.

**Cause:** That leader refused renewals, but kept expiring sessions and kept its leadership.

**Fix:** It expires no session meanwhile, and transfers the leadership to the next member after 3 to 6 s.

**Test:** `tests/regressions/services/test_overdue_leader.py`.

**Cost:** If all members wait, the leadership rotates until the map service answers.

**What remains:** In 1 of 11 runs of `test_overdue_leader_transfers_leadership`, the leader logged no transfer, and the case
failed after its 120 s. The cause is not known. It did not recur in 16 further runs. A paused member now
[asks the storage servers](emptied-services.md#replaced-metadata-members-served-while-they-did-not-reach-the-map-service), so the case no longer depends on a transfer.

**Found later:** `needs_witness` was updated only after an applied entry, and an overdue leader applies none. If followers had
lagged at the last commit, it stayed true and suppressed the transfer. The case now sets that up, and blocks the leader's
links to the storage servers. It fails 3 of 3 times before the fix, and passes 20 of 20 times after it. Its first version passed either way:
`restore_links` had removed the rule that marks connections, so the second block had no effect.

## A reused address blocked all trims and large truncations

- **Found by:** an independent model tester. A drained server was still in the map, and another program answered at its
  address. `truncate` of a large file never returned.
- **Cause:** the search for a file's groups asks every server, and ended at the first failed handshake, although it did
  not need that answer.
- **Fix:** that of [reused address fails io](#a-reused-address-failed-a-mounts-reads-and-writes).
- **Test:** `tests/regressions/servers/test_reused_address_blocks_truncations.py`, and
  `search_ignores_a_server_whose_address_leads_to_another_cluster` in `data-client`.
- **Cost:** none.

## A reused address failed a mount's reads and writes

- **Found by:** an independent model tester. After a server was drained and removed, another cluster's node took its
  address. A mount with an old map got `EIO`, and lost its buffered writes.
- **Cause:** the client took a failed handshake, or a peer that does not serve the method, as a final refusal of the
  request. The peer was only chosen from an old map.
- **Fix:** such a peer counts as unreachable, so the client tries the other members and fetches the map. A handshake
  record that the network has damaged counts as a broken connection. A revoked credential stays final.
- **Test:** `tests/regressions/servers/test_reused_address_fails_io.py`.
- **Cost:** a client whose credential belongs to none of its map's servers now waits instead of failing.

## A server that could send only small packets blocked writes for over 30 s

**Found by** an independent model tester.

**Symptom.** Writes waited for 33 to 36 s. In one run, three healthy servers were excluded in turn.

**Cause.** Pings were small and passed, so the failure counted only after three transfers had timed out.

**Fix.** A server's pings have 10 KiB of padding toward servers of this release. The writes then took 4 to 19 s in four
runs on a busy machine. A healthy server can still be excluded beside the faulty one.

**Test.** `tests/regressions/servers/test_server_that_cannot_send_blocks_writes.py`.

**Cost.** 10 KiB for each ping.

## A new cluster changed its metadata leader until the first `server add`

**Found by** an independent tester.

**Symptom.** With only standby servers, the leader handed over after 21 s, and logged that it reached no storage server.

**Cause.** It took an empty routing map for one that it could not load.

**Fix.** It hands over for that reason only if the map service, which also supplies the map, does not answer.

**Test.** The regression case `standby_pool_changes_leader`.

**Cost.** None.

## A metadata leader steps down during an outage of the map service

**Found by:** an independent model tester.

**Symptom:** With the map service and two metadata members down, `stat` blocks after 20 s, and reads 20 s later.

**Cause:** A leader cannot tell that outage from the [failure of its own links](rolled-back-disks.md#the-metadata-service-replied-without-its-witness). Its successor's first
commit waits for the witness.

**Fix:** The leader asks its followers, and transfers the leadership only if the map service answers one of them.

**Test:** `tests/regressions/services/test_transfer_during_map_outage.py`.

**Cost:** None.

## Nothing reported a server that could not reach the metadata service

- **Found by:** an independent model tester. The server freed no deleted data, and the health was `ok`.
- **Cause:** the server retried without a limit, and no other node knew of that.
- **Fix:** the metadata leader lists the servers that are up and have not announced themselves for 20 s. `status` names them,
  and the health is `degraded`.
- **Test:** `test_unreported_link_keeps_deleted_data.py` in `tests/regressions`, and the simulator's
  `server_cut_off_from_the_metadata_service`.
- **Cost:** that of the [announcements](#shared-files-and-truncations-blocked-while-the-map-service-was-down).

## A new server with a wrong address blocked all I/O for 90 s

- **Found by:** an independent model tester. The files of two new servers were exchanged, or a host name led to another
  server. After `server add`, reads and writes blocked for 90 s with the health `ok`, and the servers then alternated
  between down and up.
- **Cause:** the coordinator ignored the other server's refusal of a tail until its timeout. A heartbeat then cleared the
  result of the map leader's probe.
- **Fix:** a refused tail starts a ping. If a peer and the map leader both find another program at the address, the server
  is down, despite its heartbeats, until a probe has another result. A probe of every new server by the leader alone was
  rejected: one wrong name table on the leader's machine would stop the pool.
- **Test:** `tests/regressions/servers/test_wrong_address_blocks_all_io.py`, and
  `server_with_a_wrong_address_stays_down_until_it_answers_a_probe` in `map-service`.
- **Cost:** the leader probes such a server four times a second. `status` calls it down, and does not name the cause.

## A power loss during a server's start blocked writes for 10 s

- **Found by:** the simulator's `failed_and_replaced_disks`, in about one seed of twenty. Each had two power losses of one server within 0.5 s.
- **Cause:** a starting server listens before it accepts. Its kernel acknowledged the first message of a handshake, so the caller had nothing
  to retransmit after the power loss, got no reset, and waited for the handshake's timeout. Only established connections had probes.
- **Fix:** the caller's kernel probes the server every second during the handshake.
- **Test:** that scenario, and `server_is_probed_until_the_handshake_ends` in `transport`.
- **Cost:** one packet per second for each handshake that waits in a server's queue. It was not measured with thousands of clients.
