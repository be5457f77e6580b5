# Slow disks and overloaded nodes

A node was alive, but answered too late or had exhausted a resource.

## Connections used up the descriptors of the store

An independent model tester opened idle connections to a server with a limit of 1,024 descriptors. The next writes ended
it with `EMFILE`: connections may take 7/8 of the limit, and the cache of open segments took up to 768 more.

The cache now takes at most 1/16 of the current limit. Opening or listing files in any node's directory waits while no
descriptor is free, so `EMFILE` and `ENFILE` neither fail a store nor count as corruption.

Test: `test_descriptor_limit_exit`. Below a limit of 12,288, segments are reopened more often; that is not measured.

## The first write of a new cluster failed on a saturated disk

**Found by** a developer, twice, with a write of 256 MiB. The error was not kept. The stall detector was suspected.

**Not reproduced.** Each row is a new cluster at 61e4811, and one write of 256 MiB with `fsync`, at a load average of 170 to 740.

| Fault | Servers | Result |
|---|---|---|
| All nodes share an ext4 loop device that is frozen for 3, 12 or 40 s at a time, and thawed for a twentieth of that | 6 | Saved after 16, 49 and 41 s |
| Each sync takes 3 s, on the storage servers or on all nodes | 6 | Saved after 115 and 157 s |
| Each sync takes a random time of up to 5 s, likewise | 6 | Saved after 39 and 30 s |
| Up to 20 s, likewise | 6 | Still waiting after 240 s, when the runs were ended |
| Up to 20 s on the storage servers, for 270 s | 6 | Saved 8 s after the fault's end, at epoch 100 |
| The same | 3 | Saved 12 s after the fault's end, at epoch 8 |

No call returned an error, and each saved file was read back intact.

The detector does exclude and readmit servers whose syncs are slow at random, every few seconds. That makes writes wait, but
does not fail them. It is not the only reason for the long waits: three servers, which leave it almost nobody to exclude, did
not finish either, and the second row shows that the write needs about 38 syncs in sequence.

A timeout of the caller would explain the report. So would `ENOSPC`, if the other program also filled the disk. Nothing was
changed, and there is no test, because no run shows a broken promise.

## A slow server stopped connecting new clients

**Found by** a [scale test](../design/scale.md#the-handshake-collapse). It took three attempts.

**Cause.** A connection is closed once it has waited 2 s for its turn, but that time started at its task's first poll. The time
in the runtime's queue did not count, so the server spent its time on clients that were about to give up.

**Fix.** The time starts when the connection is accepted.

In these runs, 3,000 clients retried against one server thread, which slept in each handshake. Each figure is the number of
clients after 20 and 40 s of one run, at a load average of 200 to 700.

| Server | 15 ms for a handshake | 30 ms | 60 ms | 100 ms |
|---|---|---|---|---|
| Before | 819, 1,779 | 220, 249 | 90, 90 | |
| It empties the kernel's accept queue without yielding; not kept | 645, 1,477 | 167, 180 | 36, 36 | |
| With the fix | 635, 1,506 | 179, 518; 245, 444; 192, 370 | 57, 105 | 42, 42 |
| With the fix, and 4 turns instead of 32; not kept | | 205, 452 | 32, 65 | 15, 15 |

**What remains.** From about 60 ms for a handshake, the server still almost stops connecting clients. It recovers when they leave.

**Tests.** `time_before_the_first_poll_counts_as_waiting`. The example `measure_handshake_overload` counts the clients that a slow server connects.

**Cost.** A server with no free turn closes a connection sooner, and its client retries.

### A second attempt, not kept

The server emptied the kernel's accept queue without yielding, and had fewer turns too. Each figure is the number of clients in the
first and second 15 s of one run.

| Turns | 100 ms for a handshake | Fast handshakes, beside a task that blocks the thread for 20 ms at a time |
|---|---|---|
| 32 | 79, 25 | All 3,000 in the first |
| 16 | 96, 86 | All 3,000 in the first |
| 8 | 123, 116 | 1,634, 1,366 |
| 4 | 126, 126 | 376, 733 |

Few turns end the collapse, but slow down a server that is merely busy. With 16 turns, 40 further clients took 3 to 26 s in 20 runs,
against 53 s in one unchanged run, so the collapse only became milder. The number of turns would have to follow the duration of a step.

### Turns that follow the duration of a step

The steps that have a turn now take about 150 ms together. With 100 ms for a handshake, 145 and 143 clients connected in the second 15 s of two runs, of 150 that fit.
That ends the collapse described above. The expected failure became the example `measure_handshake_overload`, and `slow_steps_get_fewer_turns` tests the rule.

## A hung disk that could not be replaced blocked reads

- **Found by:** an independent model tester. With three servers, one hung disk and one restart, every read hung.
- **Cause:** the stalled server was not excluded, because fewer than three would remain. The next proposal named it, sealed
  the groups, and waited for its sync. Degraded reads need a proposal without members.
- **Fix:** a server that has stalled for 10 s is always excluded if a proposal names it as a member.
- **Test:** `test_hung_disk_blocks_reads.py` in `tests/regressions`, and
  `stalled_server_is_excluded_when_a_proposal_waits_for_it` in `map-service`.
- **Cost:** if most disks stall for 10 s during a configuration change, their groups now move to the other servers.

## A member with a hung disk stayed `current`

An independent model tester made the disk of a service leader hang. The followers committed without it, and the health stayed
`ok`. A follower with a hung disk answered heartbeats, and was not reported either.

A member now reports a write to its log that has lasted 5 s. `member list` shows `disk hangs`, and the health is `degraded`.
The missing entries count from the longest log instead of the leader's. A member reports nothing while it has nothing to write.

Test: `test_hung_member_disk_is_not_reported`. It costs one reading of the clock per write.

## One hung read blocked every write

- **Found by:** an independent model tester. After the fix of [hung disk blocks reads](#a-hung-disk-that-could-not-be-replaced-blocked-reads), with
  three servers, a hung read of one segment and a restart of another server blocked all writes.
- **Cause:** a server with any stall of 10 s was excluded as soon as a proposal named it, although its disk still wrote
  and synced.
- **Fix:** the proposal must also be 5 s old.
- **Test:** `tests/regressions/disks/test_hung_read_blocks_writes.py`.
- **Cost:** groups whose proposal does wait for a hung disk stay sealed for up to 5 s longer.

## A disk with syncs of over 10 s livelocked every configuration change

- **Found by:** an independent model tester. After the fix of [hung disk blocks reads](#a-hung-disk-that-could-not-be-replaced-blocked-reads), with
  three servers and one restart, no write finished in 130 s.
- **Cause:** the server was excluded after 10 s of its sync for a proposal, and readmitted when the sync ended. The next
  proposal needed a new sync.
- **Fix:** if a stall of over 10 s has ended within five minutes, a proposal waits twice as long for that server, up to
  120 s. Syncs that take longer still never finish a proposal.
- **Test:** `tests/regressions/disks/test_slow_sync_blocks_writes.py`, and
  `proposal_waits_longer_for_a_server_whose_last_stall_has_ended` in `map-service`.
- **Cost:** if that disk then hangs, the groups stay sealed for the longer time.

## The trim of a file of the largest size blocked all others

- **Found by:** an independent model tester. After the eviction of a mount that had a file of 2^63 - 1 bytes open, no trim
  and no large truncation ever finished. Any user could cause that.
- **Cause:** storage servers refuse a truncation at that size, and the metadata leader repeated the whole batch without a
  limit.
- **Fix:** no byte lies beyond that size, so the trim finishes without a request. That also frees a cluster that is
  already stuck. Independently, the files of a refused batch are repeated one at a time, in turn with the other files'
  batches. The leader logs a file that keeps failing; `status` does not show it, and no input is known that still causes
  it.
- **Test:** `tests/regressions/services/test_trim_of_largest_file_blocks_truncations.py`. The repetition of single files
  has no test of its own.
- **Cost:** none without a refusal.
