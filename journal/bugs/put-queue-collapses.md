# Puts that wait for two minutes become three copies

**Found by** a model tester.

**Symptom.** A checkpoint for which twelve healthy disks need 131 s had not finished after 300 s. A third was coded, and 12 to 15 exclusions
had made the health `unavailable`.

**Cause.** A put failed after `REPLY_TIMEOUT`, although its holder reported an advancing queue. Its renewal overtook it and found no fragment, so the payload
was sent again. The second timeouts used up the spare and abandoned coding. Holders could also release the write's first fragments after 60 s.

**Fix.** The timeout starts again with each progress of the connection or the queue, and a waiting write renews its receipts every 20 s. In a busy pool, a failed
connection is opened again to the same holder. [The design](../design/link-grants.md) has the failed attempts and the costs.

**Tests.** The simulator's `checkpoints_in_long_queues`, and `call_times_out_only_while_its_queue_stands_still` in the transport.
`tests/regressions/overload/test_put_queue.py` passed with its former queue of 140 s. It now has one of 18 s, which is too short for the timeout.
