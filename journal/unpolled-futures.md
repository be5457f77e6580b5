# A future that was not polled blocked the return of a lease

**Found by** an independent model tester.

**Symptom.** A loop over `stream::buffered` reads, with a write in its body, stopped for ever when another client opened the
file. That open never returned either.

**Cause.** Reads and writes held the inode's lease lock inside the caller's future. While the body ran, the other reads were not
polled. The recall queued for the exclusive lock, and the fair lock put the body's write behind it.

**Fix.** Every call that takes a lock or a share of the write buffer runs in its own task. Dropping a query ends its task, and
dropping a change [withdraws](abandoned-calls.md) it. The replacement of a session and the reservation of inode IDs held mutexes in
the same way, and have tasks too.

**Test.** `progress::unpolled_calls_do_not_block_the_return_of_a_lease`.

**Cost.** One task for each call. Its first poll runs on the calling thread. Not measured.
