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
  cut could remove a write that they later save.

## Modification time

Asking the unbuffered writers would let a paused client block `stat` and every append. Each such write carries its stamp
to its group instead, and the size query returns the highest one. The groups keep stamps after the file is closed, so an
open for writing first records the file's change time as a lower limit. Stamps rise strictly above every change time that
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
