# A founder that lost its disk created a second service

**Found by:** an independent model tester.

**Symptom:** In a service that was extended from one member, that member restarted empty and served an empty file
system.

**Cause:** A service was created whenever the addresses in the founder's file were empty, although they were no longer a
majority.

**Fix:** No member creates a service while Raft requests for an earlier member arrive at its address. With fewer than
three initial members, the founder also waits until no other node has called it for 4 s. A leader, a candidate and a
restarted member all call within that time. An explicit bootstrap command would need no timing, but would change how
every cluster is installed.

**Test:** `tests/regressions/services/test_first_member_creates_empty_service.py`.

**Cost:** A new service of one or two members starts 4 s later.

**What remained:** [a founder that is cut off](cut-off-founder.md).
