# Puts that wait for two minutes become three copies (open)

**Found by** a model tester.

**Symptom.** A checkpoint for which twelve healthy disks need 131 s had not finished after 300 s. A third was coded, and 12 to 15 exclusions
had made the health `unavailable`.

**Cause.** A put fails after `REPLY_TIMEOUT`, although its holder reports an advancing queue. Its renewal overtakes it and finds no fragment, so the payload
is sent again. The second timeouts use up the spare and abandon coding. A server grants four receive budgets, whatever its disk's rate.

**State.** No fix was attempted; see [the plan](../design/overload.md).

**Test.** `tests/regressions/overload/test_put_queue.py`, an expected failure. A queue of 87 s stayed coded, so the case needs over two minutes.
