# Tests that were wrong

The test's own assumptions failed, or the failure was seen only once.

## The scenario `eviction_during_puts` failed on its own assumptions

**Found by** the simulator, in 3 of 60 seeds.

**Symptom.** "no put has arrived", or the scenario waited forever for the release of the fragments.

**Cause.** Inferred from the logs and the code, and all in the scenario. Its writer could have a map from before the last servers were
added, and its precondition read a status that lags. It also resumed the writer 3 s after the eviction request, which can be before the map
ends the session, so the write could still be committed.

**Fix.** The writer first gets the current map, and stays paused until 3 s after the eviction's epoch. The scenario reads the stores, and now
also requires that the blocked servers have no fragment.

**Test.** Seeds 0 to 399 pass. With the fixed pause, 318 and 320 failed.

**The fixed pause** is now the scenario `puts_during_a_pending_eviction`. `EvictClient` only refuses renewals, so the writer can commit until the map
ends its session. Its `close` then fails, and the file has the new bytes, whose fragments must stay. In seeds 0 to 399 the scenario
passes, and 3 seeds commit. With the assertion that all fragments are released, 3 of those 400 seeds wait forever.

## A test assumed that a lock request outlasts its first poll

- **Found by:** a developer who ran the library's tests with random pauses of their process: 1 of 15 runs.
- **Symptom:** `cancelled_request_leaves_no_lock` failed at `is_pending()`.
- **Cause:** a defect of the test. The request runs in a task on another thread, which can get the grant while the caller is preempted.
- **Fix:** the test unlocks and repeats until it has dropped a pending request. Its final assertion is unchanged.
- **Cost:** none in the product.

## The set-up of two old-disk tests could replace the complete member

- **Found by:** a test run under load. With the test confined to one core, 1 of 16 runs failed.
- **Symptom:** `status` offered to continue without `storage-1` and `storage-2`, and the test waited for `storage-2` alone.
- **Cause:** a defect of the test. It added two servers, and drained two others with a second command. The first plan can
  take a group from `storage-2`; in the failed run, that server had registered before `storage-1`.
- **Fix:** one command adds and drains. Two races that were found by reading are closed too: a save in every group now
  precedes the copies, and the advice must name exactly `storage-2`.
- **Cost:** none in the product.

## A stopped node of a local cluster exited without a message

- **Found by:** a developer saw a metadata leader vanish once around a `SIGSTOP`. Its exit status was not kept, so the cause
  below fits that report but is not proven for it.
- **Cause:** `epochfs local` gives each node its own process group, in the caller's session. The command's exit orphans the
  group, and the kernel sends `SIGHUP` and `SIGCONT` to an orphaned group that has a stopped member. `SIGHUP` ended the node.
- **Fix:** the nodes that `epochfs local` starts ignore `SIGHUP`. The kernel's `SIGCONT` still resumes them. `setsid` would avoid
  both signals, but gives each node its own scheduling group.
- **Test:** `tests/regressions/services/test_stopped_local_node_gets_sighup.py`.
- **Also tried:** in the code, each return from `serve` and each panic prints a message, so only a signal is silent. 82 pauses
  of the current leader, of 10 ms to 12 s, beside creates and removals at a load average above 100, ended no member.
- **Cost:** `SIGHUP` no longer ends a local node.

## A slow copy changed the members in a test of old disks

- **Found by:** CI. `skipped_member_restores_the_saved_data_after_a_continuation_from_incomplete_members` timed out after
  120 s, because `status` never offered `continue-without storage-2`.
- **Cause:** a defect of the test. It pauses a server while it copies its directory. If that takes long, the server is
  marked down and the draining servers take its groups. `status` then rightly names `storage-0 storage-1 storage-2`. A
  script that forces the long pause gives this result; CI's own interleaving is not confirmed.
- **Fix:** the set-up pauses the map service from its first copy until its crash, so that no copy is too slow. The
  assertions and timeouts are unchanged. A first fix repeated the set-up on a new cluster instead.
- **Test of that interleaving:** `old_disks_of_incomplete_members_wait_for_the_servers_that_replaced_one` keeps the map service
  running and the server paused. It requires the longer list, a refusal to continue without them, and the saved data afterwards.
- **Cost:** none in the product.

## Failing seeds whose checks were wrong

These seeds of `random_faults` replay only at `75473a1`.

| Seeds | Cause | New check |
|---|---|---|
| 41991, 51231, 68590 | A group moves to a server that cannot hold it, so `ENOSPC` is right. The check counted only the bytes copied so far. With the missing ones, the servers needed 6.9, 7.8 and 12.3 MB, where 6.2, 4.2 and 6.3 MB must fit | It adds the listed bytes that the member lacks |
| 88926 | A server restarts while its reads fail, cannot verify its newest payloads, and rightly reports itself as incomplete. The check took that for an early release | It excuses only a member whose reads have failed, once a start has found payloads missing |

With the new checks applied to that commit, the seeds replay unchanged, and pass.

`failure_in_a_well_filled_pool` keeps 64 MiB per server. With 32 MiB, repair leaves 2.7 MB, and the workloads write most of
that before the scenario's own write, also without coding.
At 32 MiB, 1 of 12 seeds gets that `ENOSPC`. `failure_in_a_small_used_pool` has 32 MiB and the workloads, but pauses them
during the repair. Its seeds 0 to 59 pass, so repair does not take that space.

A reviewer found the excuse for seed 88926 too wide: it covered every group of any server whose reads had ever failed, once any
server had missed a payload. It now covers only the groups whose payloads that server has failed to verify, in a start that saw a
disk error. The earlier check cannot return, because such a member is rightly incomplete.

## A test's process could block before the call under test

- **Found by:** a developer, after a change that made the test wait until its paused servers had stopped.
- **Symptom:** `write_to_a_shared_file_does_not_take_effect_after_the_end_of_its_process` timed out after 120 s.
- **Cause:** a defect of the test. Its process called `stat` every 0.1 s until it was told to write. A `stat` of a shared file waits for
  the storage servers, so one that began after their pause kept the process from its write.
- **Fix:** the process makes no call while it waits. The assertions are unchanged. Tests that need a stopped node use `pause_node`,
  which waits for all its threads: they keep running until one of them has handled `SIGSTOP`.
- **Cost:** none in the product.

## Three failures that were seen once

**Found by** developers' own runs, whose records were not kept. None recurred in these attempts, at or shortly after 61e4811 and
at a load average above 100. Nothing was changed.

| Report | Attempt | Result | Likely cause |
|---|---|---|---|
| [A file shorter than its model in a full pool](../design/fault-test.md#a-second-recorder) | 7,865 sequential writes, appends, truncations and truncating opens on three mounts, half of them beside another open descriptor. A random mount read the file after each | All 5,732 successful calls matched the model. The 2,133 with `ENOSPC` kept the saved size, and the saved bytes outside their range | The model counted a failed write. 1,585 of the 1,608 writes that succeeded and whose `fsync` failed left the file shorter than they would have made it, which the guarantees allow |
| [A mixed block](../design/write-calls.md) | Two mounts overwrote 3 MiB from unaligned buffers 2,310 times, and a third read it 2,869 times. Then 1,693 writes and 2,296 reads, with the writers outside their mounts' PID namespaces | No mixed block | The timeout of 200 ms or the size test of a first version. Both were replaced |
| [`concurrent_appends_keep_every_line`](../design/lost-writes.md#the-append-test-that-failed-once) | 100 runs | No failure | A size query on a map without active groups. `appends_that_start_before_the_groups_are_active_keep_every_line` tests its fix |

## Three cases depended on the machine's load

| Case | Cause | Change |
|---|---|---|
| `test_missed_changes_fill_member_disk[True]`, an expected failure that once did not fail | The leader usually still had the log, in which the removals precede the new files. The follower's files also had between 10 and 110 MiB of free pages. It could therefore acknowledge the whole log before its state met `ENOSPC`, or even catch up. This is inferred: six further runs all failed, five of them in the log | The case waits until the leader has purged the missed entries, and the old and new values together exceed the whole disk |
| `test_rename_succeeds_twice.py` | 500 rounds had 200 s in all. They took 13 to 47 s at a load average of 200, and 28 to 104 s at 900. A worker's exception would also have looked like that timeout | The wait ends after 60 s without a rename, or with the exit code of a worker |
| `test_replay_exceeds_record_limit` | The updates had 150 s and the replay 60 s, of which they took 28 s and 15 s at a load average of 600 | The waits end after 60 s without a log entry, or without a second of the member's CPU time |

The known issue of the first case remains. A follower could discard its state before a snapshot that does not fit, but it would then be a
new member. That was not built, because it deletes a voter's log without an operator, also when another program has filled the disk.

## Three cases that a whole run found

| Case | Cause | Change |
|---|---|---|
| `test_truncation_waits_in_full_pool`, an expected failure that passed | A writer now keeps its lease beside an idle reader, and 200 truncations no longer filled the pool, also with an `fsync` or a read between them | The second mount opens the file for writing. That also gives `test_tombstones_deadlock_full_pool` its trigger back |
| `test_killed_mount_ends_as_the_last_process_of_its_namespace` | A stopped helper had ended before its `SIGKILL`, probably because the kernel hangs up an orphaned process group | The case accepts that, and still requires the release of the loop device |
| `test_rolling_upgrade_needs_the_finished_previous_one`, once, without its output | `local start` succeeds once a server listens, if it gets no status in 3 s. Paused map members reproduce that; 32 plain runs did not | The case then requires the server's exit, and the refusal in its log |
