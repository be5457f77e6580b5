# The size and time of a file whose writes are not committed

## Problem

Three wrong answers had one cause: the size and time that a client knew were not tied to what the servers had.

1. A buffered write that failed with `ENOSPC` kept its size. A checkpoint had the right length, and zeros inside.
2. Writes under claims are sent concurrently and recorded their end offsets on the servers. After a crash, the recovered
   size could cover a write that had never arrived.
3. A shared file's modification time changed only at `fsync` or `close`.

## Lost writes

| Option | Outcome |
|---|---|
| Commit only the end offsets of saved writes | Not enough. Later writes can succeed beyond the lost one, and other clients keep a larger size as a lower bound |
| Save all writes before a size is shown | Rejected. `ls -l` would wait for up to 256 MiB, and a crash after the answer has the same effect unless each `stat` also commits |
| Record lost ranges, and fail their reads | Rejected. It needs unbounded state per file, and a crashed client cannot name the ranges |
| Reserve space before `write` returns | Rejected. It costs a round trip or a credit per client and server, and does not cover crashes |
| **Truncate at the first lost byte** | Chosen. The eviction of an exclusive holder already did that, and the new generation resets every client's lower bound |

- Under `Range` leases the cut must keep the other clients' writes, whose ends only they know. The trim therefore counts
  as an unclaimed access: it recalls all `Range` leases, and runs when the last one has committed. The first draft made
  size queries wait during that time, which deadlocks, because a query holds the lock that the recall needs.
- Writes under claims no longer record end offsets on the servers. They are applied again after a power loss, like
  exclusive ones, and `stat` of such a file asks no storage server.
- A program that ignores the error continues at its own offset, and HDF5 sets the final size before it closes. Both would
  bring the zeros back, so those descriptors may not create a hole at the end of the file.
- Two bugs followed, both found by the simulator. A `close` of one of a client's several `Range` handles waited for the
  trim, which waited for that handle (2 of 300 seeds). And until the trim changes the generation, a client raised each
  reply to the highest size that it had seen, so the next writer continued after the lost bytes (12 of 30,720 seeds).
- What remains: a saved write of another client beyond the lost one must survive, so the lost range is a hole. A local
  file system gives the same result when one rank's `write` fails.
- An unbuffered write that three simultaneous power losses take is not trimmed. No lease stops the other writers, so a
  cut could remove a write that they later save. The next two sections avoid the zeros without a cut.

## Zeros below a saved size (open)

`test_lost_write_below_saved_size.py` saves a size, buffers a write and kills the mount. The range then reads as zeros. No fix
is possible while writes are buffered:

- The zeros are the saved contents of the range. The cluster has the same state as if the mount had died before the `write`, and
  there the first two promises require exactly these zeros and this size. So neither a cut nor `EIO` is allowed.
- Telling the two runs apart needs a saved message before each `write` returns, which is what `O_SYNC` does.
- A claim does not tell them apart. It covers predicted writes, most of which have not happened.

The same holds below another mount's saved write. A local file system returns these zeros after a crash too.

## A size that outlives its write

A client kept the highest size that it had seen of each generation. When three power losses took an unbuffered write,
the generation stayed, so the client read zeros up to the old size, and kept that size under its next lease. The
scenario `size_of_a_lost_write` failed in 12 of 12 seeds. A first fix had covered only `ftruncate`, by lowering the size
before the request and restoring it after an error.

| Option | Outcome |
|---|---|
| Start a new generation after a loss | Rejected. Only the writer learns of the loss, and it may have crashed. Readers would reach the servers first anyway |
| Lower the one known size at each new epoch | Rejected. Under a lease that size is exact, and replies to a lease upgrade and to a `stat` arrive in any order, so an old reply could raise it again or a partial one lower it |
| Ask for the size at each read of a hole | Rejected. It costs a query of every server and a second read, in every read-modify-write of a sparse shared file |
| Let the service timestamp each size with the epoch of its query | Rejected. Sizes from lease holders have no such epoch, and a new leader's map can be older than the last one's |
| **Keep the sizes apart by what can invalidate them** | Chosen |

- Each reply names its committed size. That and the client's own saved or leased writes only grow within a generation,
  and they alone give the size under a lease. A lease upgrade therefore lowers nothing, and no commit depends on a reply.
- A queried size has the epoch of the client's map when it sent the query. A write is lost only with a new configuration,
  and a read of that configuration raises the client's epoch. So the reader compares the epochs *after* its read.
  An epoch change costs one more query for a reader that meets a hole above the committed size, and nothing otherwise.
- The writer can get the service's lower size before its own write is reported as lost, and raised the reply to that
  write's end. Its next append then left a hole. It now waits for its writes if a reply lacks one: 42 times in 24 seeds.
- A commit was limited to the end of the writes that were not known to be lost. An unsaved write after a lost one lifted
  that limit again. The limit is now the end of the saved writes.

Through real mounts, with `strace` delaying the servers' `pwritev` before all three were killed, `read` and `sendfile`
returned 9,000 zeros on the writer's and on another mount, and an append landed inside them. Now they end at the saved
100 bytes. `stat` and `SEEK_END` were right before too.

## The write after a lost one

That left the most likely case. A writer that survives the outage has its next write in flight, which then lands behind
the lost one. The zeros are permanent, and were documented as a hole below a later write.

| Option | Outcome |
|---|---|
| Apply the lost write again, where the range is still a hole | Rejected. Readers see zeros until then, and for good if the writer has lost power too |
| Save each extending write before the next | Rejected. It costs a sync for each line of a shared log |
| Ask for the size before each write that is resent to a new configuration | Only for appends. The query waits while any group is sealed, which would slow shared writers in every membership change. Other writes wait for their own client's earlier ones instead |
| **Check the predecessor at a new configuration, and save at the end of a stripe** | Chosen |

Both halves are needed. Of 384 seeds of `growth_during_power_losses`, 221 fail without the check, 60 without the save,
and none with both. The save happens after the write that fills a stripe, and not before the next one, so that it also
protects another client's append. A descriptor that has skipped bytes pays nothing: its file has holes during the job
anyway, and that is how the ranks of a checkpoint write.

The cost, in MiB/s, for one writer whose file is open for reading on a second mount (three servers, 32 cores, release
builds, three alternating runs, lowest / median / highest):

| Writes | Before | After |
|---|---|---|
| 1 MiB, tmpfs | 308 / 324 / 331 | 268 / 295 / 320 |
| 1 MiB, virtual disk | 321 / 332 / 351 | 244 / 304 / 309 |
| 4 KiB, tmpfs | 5.9 / 6.0 / 6.3 | 4.7 / 5.9 / 6.2 |
| 4 KiB, virtual disk | 5.0 / 5.2 / 5.7 | 4.6 / 5.3 / 5.3 |

A disk with a slower sync costs more: one sync for each stripe of 4 MiB.

What remains is a write at an explicit offset that another client's lost write precedes. It cannot be told from a
write that leaves a hole on purpose.

## Size queries beside a `Range` lease

Since the return of an exclusive lease ends the `Range` leases of waiting opens, asking the servers while such a lease
exists looked unnecessary. It is not. The former holder keeps the `Range` lease of its own second open, and writes
without a lease until the reply to that open arrives.

## Modification time

Asking the unbuffered writers would let a paused client block `stat` and every append. Each such write carries its timestamp
to its group instead, and the size query returns the highest one. The groups keep timestamps after the file is closed, so an
open for writing first records the file's change time as a lower limit. Timestamps rise strictly above every change time that
the client has seen, so a write changes the time also when the service's clock has stepped back. The first version set the
lower limit to the clock at each eviction. After a clock jump, that hid later writes in 2 of 30,720 seeds; the limit now
only rises, and an eviction raises it when no client can write.

## The append test that failed once

`concurrent_appends_keep_every_line` had failed once at a load average of 120, and its output was not kept. 2,682 runs on
tmpfs and 393 on disk, 24 at a time on two cores, did not fail. Reading the size query found a cause that fits.

The metadata leader loads its routing map at its first size query, and refreshes it when a server refuses the epoch. The
test starts appending as soon as the servers are *accepted*. If no group was *active* yet, the map had no members, so the
query asked nobody, returned 0, and was never refused. Every append then went to offset 0. Adding the servers after the
first append makes that test fail every time. The query now waits for a map in which every group has a route. The
simulator had missed it because its workloads start on an active pool.
