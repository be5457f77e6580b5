# The order of appends

The end of a shared file was decided in one place, and changed in another before the append took effect.

## An append that had lost many races landed below a sparse write

**Found by** the model developer of [the append token](#a-delayed-append-landed-below-another-mounts-saved-size); it was a known issue.

**Symptom.** Another client wrote sequentially, and once far beyond the end. The record followed a later sequential write, below the sparse one.

**Cause.** After 16 lost races under the append lock, the append took its offset from the refusal, which knows only one stripe.

**Fix.** It always queries the size after a plain write. To finish beside a sequential writer, it first locks the range at the end of the
file on the storage servers. The lock gives only progress: if it expires, the append loses again and repeats.

**Test.** `append_follows_a_sparse_write_after_many_lost_races`. `appends_finish_beside_a_sequential_writer` checks the progress.

**Cost.** Other clients' reads and writes of up to 4 MiB wait for such an append, for up to 10 s if it is paused. The lock does not stop
the appender's own client, so a library append waits while that client's plain writes win each race.

## An append survived the loss of the stripe before it

**Found by** the simulator, in 1 of 16 seeds of `growth_during_power_losses`.

**Symptom.** Two clients appended to a file while servers lost power. Afterwards its first stripe was zeros, and the later records
were present. No saved data was lost.

**Cause.** A group loses only the end of its log, but the next stripe has another group. The write that fills a stripe therefore
returns only when it is saved. Size queries include it earlier, and only the append lock kept the next append from starting then.
[Appends without the lock](#a-paused-mount-blocked-other-mounts-appends) removed that protection. A plain write that filled the stripe never had it.

**Fix.** An append that starts a stripe first has the servers save the file's shared writes, unless the size is committed or is the end of
the client's own saved write. It asks for the size again if the saved writes end earlier and the epoch has changed.

| Rejected | Reason |
|---|---|
| Take the append lock to fill a stripe | It covers neither a plain write, nor an append that gets the size before the loss and checks the lock after it |
| Ask only the previous stripe's primary | A replaced primary without writes of the file answers without contacting its members |

An `RWF_APPEND` that the mount cannot inspect has [its own fix](uninspected-calls.md#after-a-fault-an-uninspected-rwf_append-landed-in-a-hole-or-after-one).

**Test.** The scenario `append_after_an_unsaved_stripe`, which fails in 8 of 8 seeds without the fix.

**Cost.** Such an append sends one request to every server, and waits for a sync. That is once for each stripe, and only if a write ends
exactly there. Not measured.

## An append beside another mount's growing `ftruncate` gave an impossible size

**Found by** an independent model tester.

**Symptom.** At the size S, an append of 100 bytes raced with `ftruncate(S + 50)`. In 253 of 300 rounds the size was S + 100, which neither order gives.

**Cause.** The append's condition is checked by a storage server, and a growth changed only the metadata service's size.

**Fix**
- Without a lease, a change of the size holds the append lock in shared mode. Such changes do not wait for each other.
- A growth then reads one byte at the old end, which [refuses the appends on their way](#a-delayed-append-landed-below-another-mounts-saved-size). It needs no space.
- An append gets the state of the lock and the committed size in one reply, so it cannot miss a growth that has just released the lock.
- A growth under a range lease needs none of that, unless the client has already returned the lease.
- `FALLOC_FL_ZERO_RANGE` extends a shared file before it clears the range. An append between the two steps had stayed in the range.

**Failed attempt.** A growth beside another writer started a new generation, like a shrinking truncation. It
[duplicated bytes](#a-growing-ftruncate-made-an-append-store-its-first-part-twice), and its tombstones blocked the file in a full pool.

**What remains.** An uninspected `ftruncate` [had its own cause](../design/write-rollbacks.md).
An uninspected `RWF_APPEND` [cannot be ordered](uninspected-calls.md#after-a-fault-an-uninspected-rwf_append-landed-in-a-hole-or-after-one) with a growth.

**Tests.** `tests/regressions/client/test_append_beside_growth.py`, and the scenario `appends_beside_size_changes`, which fails in 4 of 12 seeds without the lock.
`test_append_order_limits.py` has the expected failure.

**Cost.** Without a lease, `ftruncate` and `fallocate` take two more commits and a size query, and a growth takes one read. A mount that is
paused in such a call blocks the file's appends. Files under range leases or an exclusive lease send no more messages. The median of 300 growing
`ftruncate` calls without a lease rose from 5.0 to 6.2 ms to 10.6 to 15.3 ms (three runs each, debug builds, a load average of 150 on 32 cores).

## A delayed append landed below another mount's saved size

**Found by** an independent model tester.

**Symptom.** While an append was on its way, another mount extended the file with `fallocate` or with a write to a later stripe, and read
zeros at the old end. The record then appeared there. If it reached that write, it lacked the bytes that the write had stored.

**Cause.** The append takes effect with its first piece, whose primary knew only its own group's writes. The result is that of an append
before the other call, but the read in between had not seen it.

**Fix.** The late append is wrong only if another call has used its range, and each such call passes through that primary: a write or a
hole punch directly, and a read with its confirmation.

- The primary remembers, for each file, the highest offset up to which such a call has taken the file to extend.
- An append below that offset invalidates the group's *append token*, and is refused. The client asks for the size again, and sends the new token.
- The primary never compares the two sizes again, so a size that a truncation or a lost write has outdated blocks nothing.
- The table is only in memory. A new configuration, or more than 1,024 files in a group, also invalidates the token.

| Rejected | Reason |
|---|---|
| Start a new generation | [Tried for `ftruncate`](#an-append-beside-another-mounts-growing-ftruncate-gave-an-impossible-size), and undone. It is also too slow for each sparse write |
| Query the size again after the first piece | Readers may have seen the piece by then, so it cannot move |
| A replicated record in the group of the old end | It costs a size query for each sparse write, and needs space. An append can still start between the record and the write |
| Lock the range during each append | A paused appender would block readers and other appenders |

**What remains**
- An append of several pieces becomes visible piece by piece. [Range locks](#an-append-landed-around-another-mounts-earlier-write) order it with a write into its later stripes.
- [A later fix](#an-append-that-had-lost-many-races-landed-below-a-sparse-write) covers an append that has lost many races.

**Tests.** `tests/regressions/client/test_append_lands_below_saved_size.py`. The scenario `appends_beside_size_changes` checks that
random calls of three clients are linearizable. It fails in 12 of 12 seeds without the token.

**Cost.** No message for reads and plain writes. An append is sent twice if its client lacks the group's token. Not measured.

## An append overwrote another mount's saved write

**Found by** an independent model tester.

**Symptom.** One mount extended a file with `lseek(SEEK_END)` and `write`, and another appended with `O_APPEND`. Appended
bytes replaced 122 to 151 of 1,000 saved records.

**Cause.** An append asked for the size, and then sent a plain write at that offset. The append lock excludes only other appends.

**Fix.** From feature version 3, the primary checks each piece of an append under the lock under which it orders writes.

- The first piece is refused if the group has a shared write beyond its offset. The refusal has that write's end, and the
  client tries again there. A new size query would take longer than the other mount's next write.
- A later piece can be in another group. The append has taken effect by then, so a write that has overtaken the piece is the
  later one. The primary names the stored range, and the client writes the bytes around it. An incomplete primary first copies
  the extents of the range.
- The primary remembers a refusal, so that a delayed copy of the request cannot succeed after a hole punch.

A write in another group that lies wholly beyond the append does not move it. The append then precedes that write.

**Tests.** `tests/regressions/client/test_append_overwrites_saved_write.py`, and `conditional_writes` in the client library's
tests, which forces each race with a range lock.

**Cost.** One more round trip for each write that overtakes an append. Not measured.

## A library `append` replaced a concurrent write of its client

**Found by** an independent model tester.

**Symptom.** One client wrote 2 MiB to an empty file and appended 4 bytes at the same time, with a full write buffer. Both calls
succeeded, and the file started with the 4 bytes.

**Cause.** Under the exclusive lease, the append took the size and then waited for the buffer, behind the write.

**Fix.** Appends and `write_into_hole` hold `buffering_lock` exclusively from their size query until their data is buffered.
Other buffered writes hold it shared. Its holders wait only for the servers.

**Test.** `append_keeps_a_write_of_its_client_that_waits_for_the_write_buffer`.

**Cost.** One more lock for each buffered write. Not measured by itself.

## A growing `ftruncate` made an append store its first part twice

**Found by** an independent model tester, as a regression of [an attempt to order those calls](#an-append-beside-another-mounts-growing-ftruncate-gave-an-impossible-size). No release has it.

**Symptom.** An append crossed a stripe while another mount grew the file. The file had the record's first part, zeros, and the whole record.

**Cause.** The growth started a new generation. A later piece was refused, and the client repeated the whole append, although its first
pieces had survived.

**Fix.** A growth starts no generation again. A truncation into the record had the same effect. It now
[waits for the append lock](#an-append-beside-another-mounts-growing-ftruncate-gave-an-impossible-size), which an append of several pieces holds.

**Test.** `tests/regressions/client/test_growth_duplicates_append.py`, and `truncation_waits_for_the_last_piece_of_an_append`.

**Cost.** A truncation waits for a running append of several pieces.

## A hole punch missed bytes that were appended before it took effect

**Found by** the simulator, in 6 of 120 seeds of `appends_beside_size_changes`.

**Symptom.** A read returned two records. After a concurrent punch of both, the first was zeros and the second was intact.

**Cause.** The client limited the hole to the size that it had queried before the request.

**Fix.** Without the exclusive lease, it limits the hole to the end of the last stripe. Later stripes have separate requests anyway.

**Test.** That scenario.

**Cost.** None is known.

## An append replaced a saved write after `discard-lost-data`

The developers had predicted it. A proxy that holds a reply now reproduces it. A writer answered the command's query for its
end offset, and only then received a lost server's reply that its append was saved. Another mount had meanwhile appended at
the same offset, and both `fsync` calls succeeded.

The query is now a notification of its own, after which the client accepts no acknowledgement of an earlier attempt. It repeats
the write in the group's new configuration. This needs feature version 3, and costs a read lock for each write request.

| Rejected | Why |
|---|---|
| Report the end offsets of unacknowledged writes too | The size would include writes that have not taken effect |
| Discard the replies at every size query | Frequent queries would starve the writes |

`tests/regressions/restore/test_late_reply_after_discard.py` shows it.

## The offset after an append omits other mounts' appends (open)

**Found by** a model tester; it is a known issue.

**Symptom.** Two mounts append in turns. The records are in the right positions, but `lseek(SEEK_CUR)` is too low.

**Cause.** For a direct FUSE write, the kernel takes the offset from its own size before it sends any request, and adds the count of
the reply. That reply has no offset, and `SEEK_CUR` sends no request.

No exact fix is possible in the mount. Two kernels can read the same size at the same time, and both then report the same offset.

| Rejected | Reason |
|---|---|
| Fail the append with `EINTR` if its offset is outdated | Most programs do not repeat a write to a regular file, so they would lose log lines |
| [Watch the size](uninspected-calls.md#an-uninspected-rwf_append-landed-before-the-end-of-the-file) for each `O_APPEND` descriptor | It covers only appends that do not overlap in time. Each append would wait for every appending mount, so [a paused one would block all](#a-paused-mount-blocked-other-mounts-appends) |
| Set the offset through a copy of the caller's descriptor | The kernel stores its own value when the call returns, and the mount cannot act between that and the caller's next call |

**Test.** `tests/regressions/client/test_offset_after_append.py`, an expected failure.

## A paused mount blocked other mounts' appends

**Found by** an independent model tester.

**Symptom.** Two mounts appended lines to one log. While one was paused, the other's `write` waited for the whole pause.

**Cause.** Each append to a shared file held a lock in the metadata service, which only an eviction takes away.

**Fix.** An append's write is now [conditional](#an-append-overwrote-another-mounts-saved-write), so a paused client's write cannot replace
later ones. An append of one piece therefore takes no lock. After it has its offset, it only checks that no other client has
the lock. If the offset lies inside a longer append, that one either still has the lock, or has written the following bytes.

**Still open.** An append that crosses a multiple of 4 MiB takes the lock, and so does one that has lost 16 races. A pause at
that moment blocks the file's appends until the mount resumes or is evicted. A timeout would let another record start inside
the unfinished one, whose first piece is already visible. Reserving the whole range with the first piece would let others
continue after it. But readers would then see zeros in the range, and an eviction would leave them below saved records for good.

**Tests.** `tests/regressions/client/test_paused_appender_blocks_appends.py`, and
`conditional_writes::append_without_the_lock_does_not_start_inside_a_longer_one`.

**Cost.** One query replaces two commits of the metadata service. Each lost race costs two round trips. Not measured.

## An append landed around another mount's earlier write

**Found by** the model developer of [the append token](#a-delayed-append-landed-below-another-mounts-saved-size); it was a known issue.

**Symptom.** An append across a stripe boundary was delayed. Another mount wrote one byte into the second stripe, and `fstat` showed that the file
ended there. The record then landed at the former end, with that byte in it.

**Cause.** Only the primary of the first piece checks that the file still ends at the append's offset, and it knows no write of another group.

**Fix.** The appender takes range locks on its pieces beyond the first stripe, in ascending order, and then asks for the size again. A write into those
pieces either shows in that size, which restarts the append, or waits for the append's end. An append within one stripe is unchanged.

**What remains.** The locks last 10 s, and a new member of a group lacks them. An append that stalls for longer, or whose servers change, has the
old behaviour, as has one with `buffer_shared_writes`, which takes no range locks. Locks without a timeout would let a paused appender block the range until its
eviction, and would still not survive a restart. An exact order needs one atomic write to several groups.

**Tests.** `test_write_into_a_later_stripe_of_the_record` in `tests/regressions/client/test_append_order_limits.py`, and
`write_into_a_later_stripe_waits_for_a_delayed_append`. The expected failure is `append_follows_a_write_after_the_expiry_of_its_range_lock`.
Three tests pause an append between two pieces with a range lock, which would now pause it before the first. Their appender therefore has `buffer_shared_writes`.

**Cost.** An append to a shared file takes three more round trips for each piece beyond its first stripe, and one more size query. A mount that is paused
in it delays other mounts' reads and writes of those pieces by up to 10 s. Not measured.
