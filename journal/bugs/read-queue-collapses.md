# Reads that wait for over 60 s are repeated (open)

**Found by** a model tester.

**Symptom.** With reads for which twelve healthy disks need 134 s, 150 of 384 had finished after 300 s, and the servers had read 2.2 times their bytes.
With a longer queue, reads of intact data failed with `EIO`. The health stayed `ok`.

**Cause.** `REPLY_TIMEOUT` ignores the server's queue reports, and the holder then counts as unreachable. Servers still execute abandoned reads, and
nothing limits the reads of all clients together.

**State.** No fix was attempted; see [the plan](../design/overload.md).

**Test.** `tests/regressions/overload/test_read_queue.py`, an expected failure. It shows that three slow servers read over 1.1 times the requested bytes, and does not wait for `EIO`.
Its control run with four threads does too, probably because of hedged reads. So the case does not isolate the timeout, and needs a longer queue and a higher limit for that.
