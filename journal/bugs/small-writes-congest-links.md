# Small writes still congest the servers' links (open)

**Found by** a model engineer, in a test of [the grants](../design/link-grants.md).

**Symptom.** 96 clients wrote 576 files of 24 KiB to twelve servers with links of 250 KB/s. After 40 s they had not finished, and the map had changed 22 or 23 times, in three
runs of three. The same bytes as files of 48 KiB caused no epoch, and took 43 s where the links need at least 14 s.

**Cause.** Payloads and records below 32 KiB need no grant, so nothing bounds them, and no server reports saturation. I infer the rest: verdicts then take the losses for failures.

**State.** No fix was attempted. A grant for each small write would add a round trip, so a connection needs a standing allowance for its unanswered small payloads, and grants beyond it.

**Test.** `tests/regressions/overload/test_congested_small_writes.py`, an expected failure.
