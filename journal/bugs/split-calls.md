# Calls that arrive as several requests

The kernel splits a call, and another call ran between its parts.

## `copy_file_range` lost and corrupted data

Independent model testers found three bugs in the mount's own implementation of the call.

| Test | How it showed | Cause |
|---|---|---|
| `interrupted_copy` | A killed `cp` kept writing for seconds, and corrupted the file that the next `cp` saved | One request copied up to 256 MiB, and continued after its killed caller had been answered |
| `osync_copy_file_range_lost` | A copy into an `O_SYNC` descriptor was lost in a crash of the mount | The request has no open flags, and the kernel sends no `FSYNC` for it |
| `copy_drops_mapped_stores` | 3 to 8% of the stores to other bytes of the target's page were lost | After the reply, the kernel truncates the target's cached pages, dirty or not |

### First fix

The mount answered `EOPNOTSUPP`. The kernel then copies through a pipe, as for `sendfile`: it checks for signals between
fillings, and each write request has the descriptor's flags. That made `cp` within a mount four times as slow, because the data passes
through the kernel in writes of 16 pages.

`ftruncate` and `fallocate` had ignored `O_SYNC` too, and now save a new size.

### Second fix

The mount copies again, and avoids each cause:

- A request copies in writes of 8 MiB, and a killed caller withdraws the rest. One write per request would have returned short
  counts to programs that have got full ones.
- The mount knows the descriptor's flags from its open, and saves a synchronous copy.
- It copies only whole pages, or up to the new end of the file. The pages that the kernel discards then have no other bytes, so a
  concurrent store is ordered before the copy, as for a hole punch. The other calls get `EOPNOTSUPP`.

I had planned to refuse a target with an `O_RDWR` descriptor instead, and to make such an open wait for the inode lock. The alignment
needs no new state. A target with cached pages is refused for another reason: its recall would wait for the copy, whose read of the
source can wait for another mount's recall.

Like `sendfile`, a copy ends at the kernel's size of the source, which includes every saved write.

## Two mounts that copied between shared files waited for each other

**Found by** an independent model tester, as a regression of [the range locks of `sendfile`](#unaligned-copies-from-two-mounts-deadlocked). No release has it.

**Symptom.** One mount copied from A to B at an unaligned offset, and another one from B to A. Single calls took 5 to 10 s.

**Cause.** Each kept its target's block locked while its kernel read the next pages of the source, which the other one had locked.

**Fix.** Reads into the page cache ignore range locks, like the writes of pages. The kernel chooses their ranges, so they were never atomic per block.

**Test.** `conditional_writes::page_transfers_ignore_a_range_lock` of the client library.

## An earlier write's barrier unlocked the block of a `sendfile`

**Found by** an independent model tester, in [the fix for reads during a `sendfile`](#a-read-during-a-sendfile-saw-a-part-of-a-block).

**Symptom.** A thread alternated io_uring writes and `sendfile` calls. 1.6% of another mount's reads returned a mixed block.

**Cause.** The write's call barrier could arrive between two fillings of the next call, and ended every tail.

**Fix.** A barrier keeps the tail of a filling, whose call holds no inode lock at that time.

**Test.** `tests/regressions/io_uring/test_earlier_write_unlocks_sendfile_block.py`. It passed 37 of 38 runs. The other one ended before it
counted mixed blocks, and its output was not kept. That cause is unknown, so the case is an expected failure.
It passed 30 further runs on an overloaded machine.

## The last block of an uninspected write landed after the call

**Found by** a model tester; it was a documented limit, and a test had been changed so that it did not show.

**Symptom.** A process outside its mount's PID namespace wrote 4 KiB, and then the same range through another mount. In 345 of
500 rounds, the earlier write replaced the later, saved one.

**Cause.** The mount could not know whether another request would complete the block, so it retained the block's first part
until the call had ended. Under a lease, other mounts wait for that. For a shared file nothing did.

**Fix.** From feature version 3, every request is written before its reply. If it ends inside a block of a shared file, the mount
first locks the range on the group's three servers, in memory. Other sessions' reads and writes of it wait until the call has
completed the block or has ended. A call releases one lock before it takes the next, and the servers are locked in one order.

A lock ends after 10 s, and does not move to a new member. That needs no fence, because nothing is left to write: a request
that may continue the block then fails with `EINTR`, which gives its call a short count.

| Rejected | Reason |
|---|---|
| Write at once, and refuse every request that may continue the block | 591 of 1,000 sequential writes of 4 KiB failed |
| A short count for each such request | Any request of 256 bytes can have a successor, so nearly every write would be short |
| Write the block's first part again with the second | Readers see half a block, and a wrong guess restores old data |
| Lock also for synchronous writes | Their save waits for other mounts' page reads, which would wait for the lock. [Adopted later](uninspected-calls.md#uninspected-synchronous-writes-failed-with-eintr) |

**Tests.** `tests/regressions/io_uring/test_late_last_block.py`, `io_uring_write_does_not_repeat_the_bytes_of_the_previous_call` in
its original form, the `callers` tests, and the unit test of `range_locks.rs`.

**Cost.** Three more round trips for such a request, and the end of the file's range leases. A mount that is paused or dies
with a lock delays up to 4 MiB of the file for 10 s, and its unfinished call can leave a part of a block. Not measured.

## A lease was returned while the mount retained a write

A model reviewer found by reading that the timeout of a `LeaseHold` counted as its release. If the end of an uninspected
write call stayed unknown for 2 s, the client returned its exclusive lease. Another mount could then miss the call's last
block, or have its own write replaced by it.

After 2 s, the client now has the mount write the retained bytes, and returns the lease only when the hold has ended.
The client test `lease_is_returned_only_after_the_cache_has_released_its_hold` shows it. The other mount's open can wait
up to 2 s longer.

My first version deadlocked in `seek_to_the_end_is_current_with_cached_pages_and_keeps_stores_to_a_mapping`. The return of a
range lease had kept the same lock while it waited for the return of another handle's, which only the timeout had resolved.

## Limits of individual calls that remain (open)

Model testers found these, and all are documented. Each test is an expected failure in `tests/regressions`.

| Symptom | Cause, and why it remains | Test |
|---|---|---|
| Sequential `O_SYNC` writes to a shared file fail with `EINTR`, if the mount cannot inspect the caller | The request may continue a vector. A [range lock](#the-last-block-of-an-uninspected-write-landed-after-the-call) would make that safe, but the write's save waits for other mounts' page reads and writes, which would wait for the lock | `synchronous_write_is_refused` |
| The descriptor's offset after an append omits other mounts' unsaved appends | The kernel sets it from its own size before the request, and the reply has only a count | `offset_after_append` |
| A lost unsaved write reads as zeros below a saved size or a saved write | Cutting the file would remove saved data, and a dead mount cannot name its lost ranges; see [lost-writes.md](../design/lost-writes.md) | `lost_write_below_saved_size` |
| A mount that is paused during an append across a multiple of 4 MiB blocks other appends | See [paused appender blocks appends](append-order.md#a-paused-mount-blocked-other-mounts-appends) | `paused_large_append_blocks_appends` |

## A read during a `sendfile` saw a part of a block

**Found by** a model tester; it was a documented limit. It applied to `copy_file_range` too, once the kernel did the copying.

**Symptom.** While `sendfile` overwrote a file at an unaligned offset, reads returned blocks with the new bytes up to the end of
a filling of the kernel's pipe, and the old bytes after it.

**Cause.** Each filling is a separate write, and the kernel releases the inode lock between them.

**Fix.** After a full filling that ends inside a block, reads of that block wait until the next filling, or until the thread's
`syscw` shows the end of the call. That needs the exclusive lease; range locks [deadlocked](#unaligned-copies-from-two-mounts-deadlocked). The first version
identified the block by its position, so the check of one call ended the wait of the next call with equal offsets.

Shared files and synchronous descriptors now have the same wait, through a range lock that is released before the next is taken.

**Still open.** The wait ends after 2 s, [which ends the call](../design/partial-blocks.md), and at another write or `fsync` on the same mount, which may hold the inode lock that the
next filling needs. Two cases have no fix, because their requests equal those of ordinary calls:

- An uninspected `sendfile` looks like consecutive writes, also in its use of the inode lock. Only a timer could end its block, and
  each unaligned write of about 64 KiB would then delay readers for that time.
- All threads of another PID namespace have the ID 0. The second request of a vector of more than 128 segments then looks like a
  new read at that offset, which needs current bytes. If another thread's read there comes first, refusing all later ones would fail
  each program that reads a changing record twice.

**Test.** `tests/regressions/client/test_read_during_sendfile.py`, and the expected failure `test_long_vector_read_mixes_block.py`.

**Cost.** Reads of the block, and another mount's open, wait for the next filling. An unaligned filling of a shared file
takes three more round trips, and ends the range leases. Not measured.

## `SEEK_HOLE` missed the last block of an uninspected write

**Found by** a model developer; it was a known issue.

**Symptom.** A process outside its mount's PID namespace wrote 70,000 bytes, and `SEEK_HOLE` then returned a lower offset. A sparse
copy would have omitted the last block.

**Cause.** The mount retains that block until the call is known to have ended. `SEEK_HOLE` and `SEEK_DATA` did not look at it.

**Fix.** The kernel sends both under the exclusive inode lock, so no write call is running. They first write all retained blocks.

**Test.** `tests/regressions/io_uring/test_seek_misses_last_block.py`.

## Unaligned copies from two mounts deadlocked

**Found by** an independent model tester, as a regression of [the fix for reads during a `sendfile`](#a-read-during-a-sendfile-saw-a-part-of-a-block).
No release has it.

**Symptom.** Two mounts ran `copy_file_range` or `sendfile` into one file at unaligned offsets, beside a reader or a third writer.
All calls on the file stalled for multiples of 10 s, the lifetime of a range lock, and reads then returned mixed blocks.

**Cause.** Each filling kept the range lock of its last block until the next one was written. The locks were taken in ascending
order, but the next filling also waited for the mount's running reads and writes. By the code, the cycle is: mount A holds block 1
and waits for block 2; mount B holds block 2 and waits for its own reader; that reader waits for block 1.

**First fix.** A filling takes no range lock. It excludes reads only under the exclusive lease. That undoes the earlier fix for a file
that is open on another mount: a read can again see the first part of a block while the copy runs.

**Fix.** A filling completes its locked block and releases that lock before it takes the next, as [other writes do](#the-last-block-of-an-uninspected-write-landed-after-the-call).

**Tests.** In `tests/regressions/client`: `sendfile_deadlock`, `sendfile_deadlock_of_disjoint_ranges`, and `read_during_sendfile_of_other_mount`.

## A large read is short when its mount is evicted

**Found by:** an independent model tester.

**Symptom:** A `pread` of 200 MiB returned between 1 and 12 MiB without an error, in 3 of 3 runs.

**Cause:** Inferred from the counts: the kernel splits the call, a later request fails, and the kernel returns the count of the earlier ones.

**Fix:** None.

**Test:** `tests/regressions/eviction/test_short_read_at_eviction.py`, an expected failure.
