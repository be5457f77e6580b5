# Killed and cancelled calls

A call's effect outlived its caller, or a waiting call kept a resource that others needed.

## A killed or cancelled call took effect after later calls

**Found by** independent model testers.

### Symptoms

| Trigger | Effect |
|---|---|
| A job is killed in `open(O_TRUNC)` or `unlink` during an election, and restarted | The file that it then saved was empty or missing, in up to 10 of 20 rounds |
| A library call times out, and is repeated | The same, in 12 to 14 of 15 rounds |
| A lock holder is killed in `pwrite` behind a full write buffer | Its write replaced the next holder's saved record |
| The future of `append`, `set_size` or `punch_hole` is dropped | It overwrote or erased a later saved write |
| A process is killed in `F_SETLK` | It got the lock after its exit, and kept it |
| The future of `set_lock` is dropped after a close and a reopen | A lock from before the close returned |
| A file with a `flock` is closed and reopened during an election | `LOCK_NB` failed on the closed descriptor's lock |

### Cause

The operation continued in a task of its own after its caller had gone, with its own backoff, and nothing ordered it with later
calls. The mount answered a killed caller at once, so the kernel released its locks and let the process exit.

### Options

| Option | Result |
|---|---|
| Later calls of the same client wait for the abandoned one | Prototyped. It does not protect a job that restarts on another mount, and page I/O must be exempt to avoid deadlocks |
| A killed process waits for its call's result | Correct, but no process that is changing a name could be killed while the cluster is unavailable. It remains the behaviour before feature version 3 |
| Stop repeating the request | Not enough: a copy can be in a socket buffer of a frozen leader, or behind a partition |
| Stop, and give each request a deadline | Chosen |

### Fix

Each call has a `CallToken`. A kill, or the drop of a future, *withdraws* it: the changes that it has not started fail. The
mount answers the killed caller once the call is *settled*, and the library's later calls wait for the same.

- A change of names, attributes or sizes is a `MutateBefore`. The leader proposes it only before a deadline on its own clock,
  0.5 s ahead, so no clocks are compared. After the deadline it is in the log before every later request, or never. The client
  then learns which with an empty request in the same slot.
- A buffered write checks the token under the lease lock, which orders it.
- A write or hole punch that was sent to the storage servers without buffering is settled by its acknowledgement. Storage
  servers have no deadline, so its process cannot exit while they are unavailable. An append that has started is written whole.
- The clearing of a setuid bit, and a retained tail of a call that has returned, are never withdrawn.
- A killed lock request is dropped, which makes the library undo it. A lock request waits for the client's running unlocks
  of that file. The last close of a file releases its recorded locks explicitly.

### What remains

[A later fix](#a-dropped-library-call-took-effect-after-another-clients-later-call) orders a dropped future with the calls of other clients.

[Killed creates](#the-file-of-a-killed-create-appeared-after-its-process-had-exited) and [closed locks](locks.md#a-non-blocking-flock-failed-after-another-mounts-close) have their own fixes.

### Tests

`killed_calls` in `mount_semantics`, `cancellation` in the library's tests, and the regression cases of `abandoned_calls`.

### Cost

The first change after a change of the leader, or after about 50 s without one, needs one more round trip for the leader's
time. Each read and write of the library runs in its own task. Neither was measured.

## `Client::close` succeeded after the loss of writes

**Found by** an independent model tester.

**Symptom.** After 200 MiB were written to a pool of 128 MiB, `Client::close` returned `Ok`, and the file had 8 to 44 MiB.

**Cause.** It reported only the losses during the call, and ignored the files of a session that had been replaced.

**Fix.** Each handle records the inode's error count at its open. `close` fails if a handle for writing, of the current or an
evicted session, has lost a write since.

**Tests.** `losses::close_of_the_client_reports_the_lost_write_of_an_open_file` and
`sessions::close_reports_the_lost_writes_of_a_replaced_session`.

**Cost.** None.

## A dropped library call took effect after another client's later call

**Found by** the model developer of [the withdrawal of calls](#a-killed-or-cancelled-call-took-effect-after-later-calls); it was a known issue.

**Symptom.** A `set_xattr` was delayed in the network, and its future was dropped. It then replaced the value that another client had set after the drop.

**Cause.** The request stayed valid until its deadline, 0.5 s after it was sent. Only the same client's later calls waited for that.

**Fix.** The drop blocks its thread until the reply or the deadline, as a killed process waits before its exit. The wait needs no task, so
it also ends on a runtime with one thread. Nothing else can order the calls: if the drop returns earlier, the service can receive the
same messages as in a run without the drop, in which it must apply the request.

**Test.** `cancelled_change_keeps_a_later_change_of_another_client`. The simulator's drops do not block, because its time would stand still.

**Cost.** A drop during such a request blocks for a round trip. On a runtime with one thread, or if the service does not answer, it
blocks for up to 0.5 s. That limit doubles each time that the leader has received the request too late.

Writes, hole punches and truncations of a shared file have [their own fix](dropped-write-overwrites-later-one.md). These were the options at the time:

| Option | Why it fails |
|---|---|
| Block until the servers answer | Tried and undone. The expected failure passed, but 64 tasks whose writes timed out behind a range lock of 10 s had not ended after 45 s. The tasks that finish the requests need the blocked threads, which is a deadlock. No timeout could end a call while a server is down |
| The same with `block_in_place` | Not built. It panics on a runtime with one thread and in a `LocalSet`. The library would need a runtime of its own for all its tasks |
| A deadline for each storage request | It would cover a write of one piece, and needs each server's clock in the protocol. It was not built. A started append and a committed truncation must finish, so they cannot expire |

## Waiting mutations used up a session's slots

**Found by** an independent model tester.

**Symptoms.** Two clients with more than 1,024 creates in flight deadlocked on each other's
[removal leases](../design/deferred-removals.md). And 520 opens of one file, which waited for a paused mount, delayed the open of an
unrelated file by 24.7 s.

**Cause.** A mutation keeps its slot while the leader holds it for another client. The requests that end such a wait needed
the same slots. All opens, and the upgrades of leases, shared 512 permits.

**Fix.** `session/slot_permits.rs` divides the slots: 512 for opens, 256 for changes of names and attributes, 64 each for
upgrades and resizes, and 128 for the requests that the leader never holds (commits, closes, returns of leases, locks). At
most 16 opens, and 16 attribute changes, of one file are in flight.

Opens of 512 different files needed [a second fix](#opens-that-waited-for-a-paused-mount-blocked-all-other-opens).

**Tests.** The unit tests of `slot_permits.rs`, `progress::clients_with_more_mutations_than_slots_do_not_block_each_other`,
and the regression case `blocked_opens`.

**Cost.** A client has at most 256 changes of names in flight instead of 1,024. Not measured.

## The mount misjudged whether a caller was being killed

**Found by** an independent model tester.

| Caller | Symptom | Cause | Fix |
|---|---|---|---|
| A process with several threads that exits normally with open files | `waitpid` returned before its 64 MiB were saved, and a crash of the mount lost them | `exit_group` ends the other threads with `SIGKILL`, and one of them closes the files | An exiting thread counts as killed only if its exit code names a signal |
| A process that dumps core onto the mount | An empty core file, if one request took 0.5 s | `PF_SIGNALED` is set before the dump | During a dump, only a pending `SIGKILL` counts |
| A process whose name is not UTF-8 | `SIGKILL` did not end it during an outage | The error of reading `/proc/TID/stat` as text counted as "not killed" | The bytes are converted lossily, also those of `/proc/TID/status`, which has the caller's groups |

**Tests.** The regression cases `threaded_exit_does_not_save`, `core_dump_is_aborted` and `non_utf8_command_cannot_be_killed`.

**Cost.** A mount that may not trace the caller reads its exit code as 0, so that caller's exit waits for its files to be saved.

## The file of a killed create appeared after its process had exited

**Found by** the model developer of [abandoned calls](#a-killed-or-cancelled-call-took-effect-after-later-calls); it was a known issue.

**Symptom.** Another mount missed the file after the creator's exit, and found it up to 0.5 s later.

**Cause.** A deferred create started its commit with the reply to `CREATE`. A process that was killed before the following `GETATTR`
had no request outstanding, so the kernel let it exit.

**Fix.** The commit starts within that `GETATTR`, whose reply waits until the call is settled. If the kernel releases the file
instead, the create is never sent.

**Test.** The regression case `killed_create`.

**Cost.** A deferred commit starts one FUSE round trip later. Not measured.

## A process with a dirty mapping cannot exit while the cluster is unavailable

An independent model tester found that `SIGKILL` does not end a process that has stored to a mapping of a shared file,
while the storage servers are stopped. `killed_mapper_cannot_exit` shows it, and is an expected failure.

The exit unmaps the file, and the kernel waits uninterruptibly for the writes of its dirty pages. Those requests name no
thread, so the mount cannot tell that a killed process waits for them.

| Option | Why it is not built |
|---|---|
| Answer a stalled page write early, and finish it in the background | It would then land after the process has ended, and could replace what its successor on another mount has saved |
| Fail a stalled page write | It loses the stores of processes that were not killed, for which an outage must only be a delay |

Both trade a delay for a loss. The process exits when the cluster answers.

## A killed `msync` discarded other processes' stores

**Found by** an independent model tester, as one `EIO` in about 200 mapped checkpoints with killed ranks.

**Symptom.** After a job was killed, the `msync` of its next run gave `EINTR` or `EIO`, and stores were missing.

**Cause.** A write of dirty pages names the thread that has started the writeback. The mount withdrew it when that thread was
killed, and counted it as lost. The range lock around such writes made that frequent, because it adds a wait before the write.

**Fix.** A write of pages is never withdrawn.

**Test.** The regression case `killed_msync_discards_stores`. It shows the bug only with the range lock, so the cause of the
tester's single error, from before that lock, is inferred.

**Cost.** A process that is killed in `msync` ends only when the storage servers answer.

## A killed truncation left the removed pages in its own kernel

An independent model tester killed a process in an `ftruncate` that waited for a paused server. The truncation took effect, but
a mapping still had the old bytes, and a later store wrote them back into the file. `killed_truncation_keeps_pages` shows it.

The killed caller got `EINTR`, and the kernel drops pages and lowers its size only at a successful reply.

### Fix

The truncation of a file with cached pages is no longer withdrawn. That of any other file holds page reads until it is applied.
My first version held them until the other mounts had confirmed it (`append_waits_for_unrelated_read`).
After a failed or withdrawn truncation, the mount also updates the kernel as it does for another mount's save.

That update alone would race with the next truncation and with the writes of dirty pages.

### Cost

A killed process that truncates a file with cached pages ends only when the cluster and the other mounts have answered.

## A future that was not polled blocked the return of a lease

**Found by** an independent model tester.

**Symptom.** A loop over `stream::buffered` reads, with a write in its body, stopped for ever when another client opened the
file. That open never returned either.

**Cause.** Reads and writes held the inode's lease lock inside the caller's future. While the body ran, the other reads were not
polled. The recall queued for the exclusive lock, and the fair lock put the body's write behind it.

**Fix.** Every call that takes a lock or a share of the write buffer runs in its own task. Dropping a query ends its task, and
dropping a change [withdraws](#a-killed-or-cancelled-call-took-effect-after-later-calls) it. The replacement of a session and the reservation of inode IDs held mutexes in
the same way, and have tasks too.

**Test.** `progress::unpolled_calls_do_not_block_the_return_of_a_lease`.

**Cost.** One task for each call. Its first poll runs on the calling thread. Not measured.

## Opens that waited for a paused mount blocked all other opens

**Found by** an independent model tester; it remained after [exhausted slots](#waiting-mutations-used-up-a-sessions-slots).

**Symptom.** While opens of 520 files waited for a paused mount, the open of an unrelated file waited too.

**Cause.** A waiting open keeps its slot, which has the result for its repetition, and opens had 512 slots.

**Fix.** From feature version 3, a session has 8,192 slots. A mutation of any kind that has been in flight for 0.5 s exchanges its
kind's permit for one of 7,168 others. That limit remains, because a server stops reading a connection at 16,384 unanswered requests.

**Test.** The regression case `blocked_opens`. The library test `open_returns_beside_8000_waiting_opens` is an expected failure.

**Cost.** One timer for each mutation, and up to 8 times as many slot rows for a session whose requests have waited. Not measured.
