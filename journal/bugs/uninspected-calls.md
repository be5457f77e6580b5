# Calls that the mount cannot inspect

A FUSE request does not say which call it belongs to, so the mount had to guess.

## A plain io_uring write failed because of an append to another file

**Found by** CI: `callers::promises_hold_on_a_default_mount` got an error from a write, in two runs beside other tests.

**Cause.** The mount recognized a plain write only if no submission entry of the process had `RWF_APPEND`, for any file. Another
test in the same process submits one. That link is from reading the code: the failed runs did not print their error, and the test
passed in each run without that neighbour.

**Fix.** Only the entries of the request's file, and those of registered files, count.

**Test.** `tests/regressions/io_uring/test_append_to_other_file.py`.

## An io_uring read at an explicit offset fails with `EINVAL` (open)

**Found by** an independent model tester, as a regression of [the io_uring guard](#io_uring-on-a-kernel-that-does-not-advance-its-offsets).

**Symptom.** On a kernel with that defect, an operation at the offset -1 finishes, for example on a pipe, and a file then gets its
descriptor number. An operation at the explicit offset that equals the descriptor's offset fails with `EINVAL`, also when repeated.

**Cause.** A submission entry stays in the caller's memory until the ring reuses it, and does not show whether it has finished.

**Why it remains.** Searching only the ring of the current `io_uring_enter`, or only the newest entries, would miss linked and deferred
operations at the offset -1, which would then overwrite each other. No change was built.

**Test.** `tests/regressions/io_uring/test_explicit_offset_is_refused.py`, an expected failure.

## A file's first unidentified append overwrote another mount's saved record

**Found by** an independent model tester.

**Symptom.** A program writes a header and then appends with `RWF_APPEND`, through one ring. Another mount appends and saves.
13 of 300 files then lacked a saved record, and 26 with `IOSQE_ASYNC`. Two appends in one `io_submit` damaged 5 to 7.

**Cause.** Until the mount watches a file's size, it takes a write at a former size for a plain one unless the caller's entries
say otherwise. They said nothing if the ring also had a finished plain write, or if a worker thread sent the request. AIO was not searched.

**Fix.** Any entry with `RWF_APPEND` that can have caused the request makes it a conditional write, which replaces no data.
So does such an AIO operation, and any caller that cannot be inspected and has inherited its descriptor; that last case has no test.

**Test.** `tests/regressions/io_uring/test_first_append_overwrites_saved_record.py`.

**Cost.** One more search of the caller's rings for each open of a shared file, at most. The first write through such an inherited
descriptor [could get `EINTR`](#the-first-uninspected-write-through-an-inherited-descriptor-got-eintr) if it replaces data that another mount has appended since the open.

## The first uninspected write through an inherited descriptor got `EINTR`

**Found by** an independent model tester, as a regression of [the check of a first append](#a-files-first-unidentified-append-overwrote-another-mounts-saved-record).

**Symptom.** A launcher opened a file, and passed it to a process outside the mount's PID namespace. Its write at offset 0 failed, after another mount had added data.

**Cause.** The launcher could be inspected, so its open started no watch of the size. The offset 0 therefore remained that of a possible append.

**Fix.** Once any process outside its PID namespace has looked up a name or read attributes, the mount watches the size from every open for writing.

**Test.** `inherited_descriptor_writes_header`, with saved and with unsaved data.

**Cost.** On such a mount, the files of inspected callers have [the cost of a watch](#an-uninspected-rwf_append-landed-before-the-end-of-the-file) too.

**Still open.** The error remains for a descriptor from before that first call (`descriptor_from_before_the_first_uninspected_call`, an expected failure), and
for a process that the mount may not trace. Watching every file on every mount would end it, at a round trip for each extending write to a shared file.

## io_uring on a kernel that does not advance its offsets

**Found by** CI, when its kernel changed to 7.3.0-fc-v793, and by an independent model tester.

**Symptoms.** A read that reached the end of the file filled its buffer with repeated bytes. A synchronous `O_DIRECT` write
to a shared file returned its full count, and stored later parts of its buffer at the first offset. Operations at the offset
-1 overwrote each other.

**Cause.** For an asynchronous `kiocb`, `fuse_direct_read_iter` and `fuse_direct_write_iter` call `fuse_direct_IO`, which
leaves `ki_pos` unchanged. io_uring repeats the rest of a short operation from `ki_pos`, and stores it as the descriptor's
offset. Older sources take that branch only with `O_DIRECT`.

**Fix.** At its start, the mount reads an unlisted file of its own through io_uring, with and without `O_DIRECT`, and looks at
the descriptor's offset. With the defect:

- It remembers each short reply, and fails the request that has the length of the remainder and an offset at which the
  operation can have started. io_uring then returns the count of the first attempt. An error is also correct for a new call,
  whereas a count of 0 would be a false end of the file.
- It fails a request with `EINVAL` if the caller's submission queue has an entry with the offset -1 for that file.

| Rejected | Reason |
|---|---|
| Refuse to mount | Programs without io_uring are unaffected |
| Answer `FUSE_POLL`, which precedes each attempt of an operation | With a test server, each write without `O_DIRECT` caused 255 polls and took 4 ms. The mount uses only the first poll, as proof that io_uring may be in use |
| Advance the descriptor's offset from the mount | io_uring overwrites it when the operation completes |
| `FUSE_ASYNC_DIO` | The requests of one write would arrive concurrently, and the offset -1 would stay wrong |

**Still open on such a kernel.** No request shows its operation, so the mount can miss the offset -1 of a caller that it may not
trace. It can also miss the repetition of a vector of more than 128 segments, and that of a read of more than 1 MiB whose batch
has a second read of the descriptor at the same offset. A fixed kernel is the only complete remedy.

**Tests.** In `tests/regressions/io_uring`: `short_read`, `short_read_of_split_operation`, `sync_write_is_corrupt` and
`offset_does_not_advance`. Also `saved_reads::io_uring_is_current_after_a_save`, and the unit tests of `repetitions.rs`.

**Cost.** Not measured. With the defect, and once any file of the mount was polled, each read and write request inspects its
caller's descriptor. An io_uring request at a recently used offset also reads the caller's memory map.

## A linked io_uring operation was taken for its thread's unrelated call

**Found by** an independent model tester.

**Symptom.** A linked `O_DIRECT` write of 1 MiB of zeros destroyed 3 MiB of saved data beyond its end, while its thread was
blocked in a `read` of a pipe with a new 4 MiB buffer. A linked read returned bytes from before a write.

**Cause.** The kernel issues a linked operation from task work, so `/proc/TID/syscall` shows the thread's last call. The mount
compared only a length and 256 bytes with that call, and then wrote its buffer.

**Fix.** The call must have the request's direction and contain its offset. Before the mount relies on more than the request
itself shows, the descriptor must refer to the request's inode, and the request must have the length of the call's first. A
finished write can match all of that, so the thread's `write_bytes` must also have risen by the call's length. Any other
request is handled as uninspected.

**Tests.** `tests/regressions/io_uring/test_request_taken_for_other_call.py`, and the unit tests of `data_call.rs` and
`write_counter.rs`.

**Cost.** One or two more reads of `/proc` for each call of about 1 MiB or more. Not measured.

## A later open did not learn that the size is watched

**Found by** an independent model tester, in [the fix for `RWF_APPEND`](#an-uninspected-rwf_append-landed-before-the-end-of-the-file).

**Symptom.** After another mount had reopened and extended the file, an uninspected append landed at the offset 0.

**Cause.** The leader set `is_size_watched` only for an open that had waited for a recall.

**Fix.** It sets the field in every reply to an open.

**Test.** `tests/regressions/io_uring/test_later_opener_ignores_size_watch.py`.

## An uninspected write that was queued during a pause got `EINTR`

**Found by** an independent model tester, as a regression of [the late announcement](#after-a-fault-an-uninspected-rwf_append-landed-in-a-hole-or-after-one).

**Symptom.** After a pause of 12 s, a `pwrite` into a hole that nobody else wrote failed with `EINTR`.

**Cause.** The other mount's extending write measured its timeout on its own clock, so the pause used it up. The resumed mount then recorded that
write as late after 0.5 s, even if its kernel had the size by then, and refused each possible append below it.

**Fix.** The writer announces the late write after 3 s, and the watching mount measures the other 7 s itself. It records nothing if its kernel gets the size in that time.

**Test.** `disjoint_write_survives_pause`, whose delayed form fails without the fix.

**Cost.** After a pause, the other mount's write can wait 7 s instead of 0.5 s. It waits 3 s instead of 10 s for a mount that does not watch the size.

**What remains.** A write is still refused if a running mount cannot update its kernel for 7 s, because it can be an append.

## A plain io_uring write failed after an append to a registered file

**Found by** an independent model tester, as a regression of [the size query for appends](#an-uninspected-rwf_append-landed-before-the-end-of-the-file). No release has it.

**Symptom.** A process had appended to a local log with `RWF_APPEND`. Its write into a hole of a shared file then got `EINTR`.

**Cause.** A registered file can be any file, and one possible append counted as proof of the flag.

**Fix.** If the entries disagree, the write is treated like that of a caller that the mount may not trace.

**Test.** `tests/regressions/io_uring/test_registered_append_refuses_plain_write.py`.

## A second plain read fails with `EINTR` (open)

**Found by** an independent model tester, as a regression of [the io_uring guard](#io_uring-on-a-kernel-that-does-not-advance-its-offsets).

**Symptom.** On a kernel with that defect, a caller that the mount cannot inspect reads 1 MiB of a file of 4 KiB, rewinds, and reads
again. If any file of the mount was ever polled, the second read fails with `EINTR`. It has no effect, and can be repeated.

**Cause.** An io_uring read of 2 MiB and its misplaced repetition cause the same two requests. Only the caller's system call
distinguishes them.

**Why it remains.** Accepting the request would fill an io_uring buffer with repeated bytes, which is worse than the error. An expiry
of the short operation would do so whenever its thread is delayed. No change was built.

**Test.** `tests/regressions/io_uring/test_repeated_read_fails.py`, an expected failure.

## After a fault, an uninspected `RWF_APPEND` landed in a hole or after one

**Found by** the model developer of [the size watch](#an-uninspected-rwf_append-landed-before-the-end-of-the-file); it was a known issue.

**Symptom.** The record filled the hole before another mount's unsaved write, or followed zeros in the place of a lost write.

| Fault | Why the kernel's size was wrong | Fix |
|---|---|---|
| A pause, or an outage of the metadata service | The other write returned unannounced after 10 s | It then waits until the watching *mounts* have its end. That needs no kernel, so it cannot deadlock. They refuse a possible append below that end |
| A change of the leader | The new leader told an opener that nobody watches the size | The watch is a replicated lock |
| A change of the epoch | A growth with an older epoch was dropped as possibly lost | The watcher queries the size before it confirms such a growth |
| A power loss | The size included a lost write | A write at such a size [checks its predecessor](../design/lost-writes.md) like an append. After a loss, the mount lowers the size and replies with `EINTR` |

| Rejected | Reason |
|---|---|
| Query the size at the first write after each fault | A plain write of a checkpoint would get `EINTR` whenever another rank was extending the file |
| Ask the leader for late writes before each possible append | It adds a round trip to each sequential write |

**Regression.** A plain write that was queued during the pause [got `EINTR`](#an-uninspected-write-that-was-queued-during-a-pause-got-eintr).

**What remains.** Only `O_APPEND` is ordered with a *concurrent* truncation, growth or write to a later range. For `RWF_APPEND`, the
same request can be a `pwrite`, which must succeed at its offset. An open also still returns after 10 s if a writer has not confirmed the watch.

**Test.** `tests/regressions/io_uring/test_rwf_append_after_faults.py`.

**Cost.** While a size is watched, other mounts' extending writes wait for the metadata service, and for a paused watcher until its
eviction, instead of 10 s each. Starting to watch a shared file takes a commit instead of a query. Not measured.

## An uninspected `RWF_APPEND` landed before the end of the file

**Found by** the model developer of [the first fix](#rwf_append-through-io_uring-overwrote-other-mounts-appends); it was a known issue.

**Symptoms**
- The append filled a hole before another mount's unsaved write, or overwrote that write if it followed a plain one.
- Beside another mount's appends and saves, 3 of 2,000 records were lost.
- As a regression of the first fix, a plain write over another mount's unsaved data failed with `EINTR`.

**Cause.** The kernel takes the offset from its own size, which lacked unsaved writes, and could rise before the request arrived.

**Fix**
- The mount *watches the size* of a file that an uninspectable caller has opened for writing. Other clients then announce each
  extending write before it returns. The leader tells them in the reply to an open, or with an invalidation. Under the exclusive
  lease the mount registers only at the recall, so an unshared file costs nothing.
- Each size since the last request under the inode lock counts as the offset of an append. An invalidation waits for such a
  request, or for a call barrier, so a later plain write at a former size is not refused.
- A request that continues a locked block below the file's size is exempt. Without that, a `callers` test got a count inside a block
  in 2 of 3 runs. By the code, a delayed attribute reply had lowered the mount's bound of the kernel's size.
- An io_uring caller that the mount may trace shows its flags in its submission queue. Its append queries the size first.

| Rejected | Reason |
|---|---|
| Refuse each write at the kernel's size if the file is larger | The first write of the rank at offset 0 would fail |
| Keep the kernel's size above the real one, as a marker of appends | `SEEK_END`, `sendfile` and the rollback of a failed write use it |
| Wait for the confirmation without a limit | It can wait for a dirty page behind the other mount's write, which waits in the same way |

**What remains.** Two mounts that write at the end of the file at the same time send the same requests for `pwrite` and for
`RWF_APPEND`. The first must leave one record and the second two, so no reply is right for both, and one call gets `EINTR`.
`check_blocks_never_mix` accepts that, only for callers that the mount may not trace. [A later fix](#after-a-fault-an-uninspected-rwf_append-landed-in-a-hole-or-after-one) covers faults.

**Test.** `tests/regressions/io_uring/test_rwf_append_at_stale_size.py`.

**Cost.** While a size is watched, each extending write of another client waits for the metadata leader and the watching mounts,
also under a range lease. If those are unavailable, it takes 10 s. Nine ranks on three such mounts wrote 900 strided records of 64 KiB
to a new file in 3.7 to 4.6 s, and in 0.4 to 2.7 s before (five runs each, debug builds, a load average of about 200 on 32 cores).

## Uninspected synchronous writes failed with `EINTR`

**Found by** a model developer; it was a known issue.

**Symptom.** From outside the mount's PID namespace, 91 of 200 sequential `O_DSYNC` writes of 4 KiB to a shared file failed. An
unaligned one of more than 1 MiB got a short count.

**Cause.** Such a write took no [range lock](split-calls.md#the-last-block-of-an-uninspected-write-landed-after-the-call), so the mount refused each request that might continue its block.

**Fix.** It takes the lock like any other write, and holds it during its save. The save waits for the other mounts' kernels, so
none of their page transfers may depend on the lock:

- The reads and writes of cached pages now ignore range locks. They are not atomic per block anyway.
- A page on the writer's own mount waits for the block with the usual timeout, also during the save.

**Test.** `tests/regressions/io_uring/test_synchronous_write_is_refused.py`.

**Cost.** Three more round trips. Not measured.

## `RWF_APPEND` through io_uring overwrote other mounts' appends

**Found by** a model tester; it was a documented limit.

**Symptom.** With another mount's `O_APPEND` writes in between, 49 of 100 saved lines were lost.

**Cause.** FUSE passes on neither the flag nor a request for the size. The call arrives as a plain write at the kernel's size,
which lacks other mounts' unsaved writes. Only inspection shows the flag.

**Fix.** From feature version 3, an uninspected write to a shared file at the kernel's size is a conditional write that replaces
no data. After a refusal, the mount gives the kernel the current size, and replies with `EINTR` or a short count. The
repetition is then either a plain write below the size, or an append at the new end. After such a write, the sizes that saves
have given the kernel since count too. A refused io_uring write is completed if the caller's submission queues have a write
to the file and no `RWF_APPEND`, so ordinary io_uring programs see no error.

| Rejected | Reason |
|---|---|
| Refuse whenever the file is larger than the kernel's size | The first write of a rank that starts at offset 0 would fail as soon as another rank has written |
| Query the size before each such write | Two mounts can get the same size |
| Append when the submission queue shows the flag | The entry can be an earlier one, and a plain write would move |

[A later fix](#an-uninspected-rwf_append-landed-before-the-end-of-the-file) covers the appends that this one missed.

**Tests.** `rwf_append` and `rwf_append_from_other_pid_namespace` in `tests/regressions/io_uring`.

**Cost.** Such a write ends the file's range leases, so all its writers become unbuffered. For a caller that the mount may not
trace, a plain write at the kernel's size over another mount's unsaved data fails with `EINTR`, and must be repeated.
Not measured.
