# Repair priorities, reports and commands

A count of copies, an estimate or a command's check did not match the cluster's state.

## What the cluster reports about its copies

### Problem

After a restart of the whole site, the health stayed `ok` with one, two and all three holders of a file down.
`ok-to-stop` and `remove --lost` approved each step. 115,040 seeds had passed, because no check read these answers.

`CopyHistory` was cleared at each release, and "empty" was read as "the members hold everything". A range was added only
when the base version advanced. A group without writes kept its base, so its history stayed empty while empty
substitutes replaced its members. The unit tests' helper advanced the base in every activation, and so never built that state.

### Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Meaning of an empty history | The row's complete members and former members hold the older versions | Only storing the set at a release: states that 0.1.0 wrote would stay wrong |
| Health | The worst diagnosis | A separate formula: it had already missed corrupt extents |
| Two copies in one rack | Allowed, and `degraded` | Forbidden: with three racks, the loss of one would stop all writes |
| `ok-to-stop` | Every group has three complete members | Only the named servers' groups: the previous server may share none, and a substitute hides that it is catching up. A flag for returning servers would let stops pass during a migration, but cannot be stored during the rolling upgrade that needs it most |
| Last copy for `remove --lost` | No valid copy on a server that is up | No other holder at all: the other holders may be the destroyed ones, and the intact one would be given up first |
| Unrepairable blocks | A report that the map service stores, and that a restarted server checks again | A counter in the heartbeat: it names no file, and a restart made the health `ok` until the next scrub |
| Truth in the simulator | A search of the synced bytes for markers | The replicas' coverage: it is the product's own bookkeeping |

The rejected options were judged by reading, and not built.

### Measurements

Seeds 0 to 39 of `random_faults` took 109 CPU seconds before the checks and 121 with them (dev profile, one run each, on a
shared machine).

The first `approved_stops_and_removals` killed random servers, and reached `unavailable` in 4 of 24 seeds: the repair of a
last copy was faster than the next failure. Killing the members of one group reaches it in 59 of 60.

The check of a finished drain first failed in none of 400 seeds without the release rule. The drain always started
directly after the operator's poll, so the older check of the map saw the fault first.

### What the map service cannot know

A disk that is old by less than its last recorded heartbeat passes the registration. It stops counting when an activation
finds a complete member incomplete. In groups that the server has left, it counts until the backfill ends.

## A drain's ETA was far from the time that was left

- **Found by:** an independent model tester. It was 2 s with 35 s left for coded data at `--max-rate 1MiB`, and 4 minutes
  with 92 s left after the receiver's restart. Fill fell from 91% to 76% when a file was added.
- **Cause:** the measured rate included the first burst of conversions, which the limit repays later, and the outage of a
  receiver. Fill includes the space that coded data reserves, and its fragments until they are released.
- **Fix:** the ETA is at least what the limit requires, and the measurement starts again when a receiver returns. The page
  and its manual say what fill includes.
- **Test:** `tests/regressions/servers/test_eta_of_a_limited_drain.py`, which showed 24 s with 166 s left, and
  `outage_of_a_receiver_does_not_count_after_its_restart` in `map-service`.
- **Still open:** that case is an expected failure, because of the drain's end: the ETA was 5 s with 26 s left. The last
  conversions wait on few servers, and the drain then took 13 s with no bytes left.
- **Cost:** the ETA is unknown for a short time after such a restart.

## A group had no complete member during overlapping changes

**Found by** the simulator: 2 of 100 seeds of `overlapping_changes` failed with "has no complete member".

In the one seed that was examined, three former members still had all data. The cause is unknown, no fix was tried, and it was not
shown on real processes. It has no expected-failure test, because each change of the code changes which seeds fail.

## `local up` left an existing directory open to all users

- **Found by:** an independent model tester. In a directory from `mkdir`, another user could read and create files in the
  mounts.
- **Cause:** the mode 0700 was only passed to the call that creates the directory.
- **Fix:** `local up` sets the mode when it creates a cluster.
- **Test:** `tests/regressions/access/test_local_directory_keeps_mode.py`.
- **Cost:** none.

## `local up` made a shared directory private

- **Found by:** an independent model tester. The fix of [local directory keeps mode](#local-up-left-an-existing-directory-open-to-all-users)
  changed a directory like `/tmp` from mode 1777 to 0700.
- **Cause:** it set the mode of any existing directory.
- **Fix:** `local up` refuses a directory that is not empty and that other users may write to.
- **Test:** `tests/regressions/access/test_local_up_closes_shared_directory.py`.
- **Cost:** none.

## `locate` described a file of another cluster

- **Found by:** an independent model tester. With `EPOCHFS_CONFIG` of one cluster, `locate` of a path in another cluster's
  mount described the first cluster's file of that name.
- **Cause:** the mount translated the path, and the other configuration chose the cluster.
- **Fix:** the command compares the two cluster IDs, and refuses. It cannot compare them if the user may not read the
  mount's file.
- **Test:** `tests/regressions/servers/test_locate_uses_other_cluster.py`.
- **Cost:** none.

## `member list` showed stopped members as current

**Found by:** an independent model tester.

**Symptom:** A fast rolling restart stopped three of five members, each approved by the list.

**Cause:** Any reply of the last 1.8 s counted.

**Fix:** The leader calls each member for the list. A failed connection makes it unreachable.

**Test:** `tests/regressions/services/test_member_list_shows_stopped_member_current.py`.

**Cost:** Up to 150 ms for each list.

**What remains:** A member whose machine has just lost power or its link stays `current` for 1.8 s.

## `ok-to-stop` approved a stop after which all writes failed

- **Found by:** an independent model tester. The only other server of the rack was full. After the approved stop, 20 of 20
  writes got `ENOSPC`.
- **Cause:** the check counted a group with three members as writable, also with a full one.
- **Fix:** it refuses if a group without a full member would get one. After a crash of that server, writes still get
  `ENOSPC`: copies go to three racks, and the third has no space.
- **Test:** `tests/regressions/servers/test_ok_to_stop_ignores_full_server.py`.
- **Cost:** one more refusal.

## A parse error printed the private key

**Found by:** a model reviewer.

**Symptom:** A typing error on a line of `credentials.identity` put that line into the error message, and so into logs.

**Cause:** The TOML parser quotes the offending line, and serde quotes a value of the wrong type.

**Fix:** The message has the line's number and the key's name. One that quotes a private key is replaced.

An independent model tester found that a PEM error listed such a line as bytes. That list is dropped too.

**Test:** `parse_error_omits_the_private_key` and `pem_error_omits_the_private_key` in `crates/config/tests/files.rs`.

**Cost:** No message shows the line itself.

## A paused migration stopped the repair of newer data

**Found by:** an independent model tester.

**Symptom:** Servers were added during a pause, files were saved, and an added server was lost. Some files kept two copies until
`migration resume`, or one after two losses.

**Cause:** A member estimated the holders of its last missing version from the current and former members. That included those that
had joined later, and it ignored the ranges in between. The job thus counted as migration.

**Fix:** The member takes the most urgent priority of all past ranges in the group's row that it is not known to have. This needs
feature version 3. Under a maximum rate, a round also ends every 5 s while a server is excluded, to notice the end of the repair delay.

**Test:** `tests/regressions/servers/test_pause_stops_repair_after_addition.py`.

**Cost:** The whole group is then copied as a repair, also its older data that has three copies.

## A paused drain stopped the repair of newer data

- **Found by:** an independent model tester. During a paused drain, a server failed. Data that was written since the start
  of the drain kept two copies, or one, until `migration resume`.
- **Cause:** a new member counted the draining server as a complete copy, and gave its backfill the priority of a
  migration. A former member is complete only up to the version at which it left.
- **Fix:** if the member lacks versions above that, it also counts the servers that can have its newest missing version,
  and takes the more urgent priority. It counts incomplete members too, because otherwise two overlapping planned changes
  would run at the priority of a repair. A member that joined at the same time can therefore hide a missing copy; the map
  service's health still reports it.
- **Test:** `tests/regressions/servers/test_pause_stops_repair.py`, with one and with two failures.
- **Cost:** such a backfill also copies the group's older data at the priority of a repair. Not measured.

## A slow map leader approved a stop beside a dead server

- **Found by:** a repeated run of `failures::rolling_restart_gated_on_ok_to_stop_gives_no_error`, at a load of about 3,000.
- **Symptom:** `server ok-to-stop` approved a second of four servers right after the first was killed. Writes would then have waited.
- **Cause:** the leader waited for 1.2 s, and then counted the servers that had been silent for 0.6 s on the detector's clock. That clock
  advances by at most 0.1 s per evaluation, so on a slow leader the dead server was not silent yet.
- **Fix:** the leader also waits until the detector's clock has advanced by 0.9 s.
- **Test:** `tests/regressions/servers/test_slow_leader_approves_stop.py` failed in 5 of 6 runs without the fix.
- **Cost:** a slow leader answers later.

## The status page omitted two failures

- **Found by:** an independent model tester. In a browser, the page said `unknown` and named nobody while three map
  members were down, and its headline omitted that writes fail in a full pool. It also said that a down server's data "is
  copied" before and after the repair.
- **Cause:** the page dropped the members' own answers when the request for the history failed, and had one headline for
  each health.
- **Fix:** it shows the same health and diagnoses as `status` without a leader, and has a headline for a full pool. The
  remedy for a down server depends on the state of the repair.
- **Test:** the last checks of `tests/browser/run`, and `tests/regressions/servers/test_page_of_a_full_pool.py`.
- **Cost:** the page waits 6 s for a leader instead of 8 s.
