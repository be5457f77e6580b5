# Reads that wait in a long queue are repeated

**Found by** a model tester.

**Symptom.** With reads for which twelve healthy disks need 134 s, 150 of 384 had finished after 300 s, and the servers had read 2.2 times their bytes.
With a longer queue, reads of intact data failed with `EIO`. On saturated links, mounts fetched three times their bytes.

**Cause.** `REPLY_TIMEOUT` ignored the server's queue reports, and the holder then counted as unreachable. Hedges went to servers that were as busy, and servers
executed abandoned reads.

**Fix.** The timeout starts again with each progress of the connection or the queue. A hedge needs a server that is far later than the pool. Callers cancel abandoned
reads, and replies wait for [the link's scheduler](../design/link-grants.md), which has the failed attempts and the costs.

**Tests.** `test_read_queue.py` and `test_congested_reads.py` in `tests/regressions/overload`, and the simulator's `checkpoints_in_long_queues` for waits beyond 60 s.
The first also passed with its former queue of 84 s, at 1.00 times the bytes.
