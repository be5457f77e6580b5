# An emptied member counted as current

**Found by** a model tester.

**Symptom.** A script emptied one follower at a time, and waited for the health `ok` after each. It got `ok` at once, and after the
third the namespace was gone. A member on an old disk, or without power, was also `current` for 1.8 s, and counted for the
majority of `member remove`.

**Cause.** The leader judged a member by its last heartbeat and its matched entries, which describe the past. Its probe accepted an
answer from any node, and a timeout too. The majority check had no probe at all.

**Fix.** `MemberCondition` is the one definition. `membership/probe.rs` derives it from the member's own answer: its ID, its recovery, its
last entry, its disk and its space. A silent member is `Unknown` or `Unreachable`, never usable, and only another ID makes it `Emptied`.
The health, `member list`, the majority check and the metric all use it.

**Rejected.** Counting the former timeout of 150 ms as a failure would lower the health of a busy cluster. Excluding full members from the
majority would forbid their replacement, because all members fill together.

**Tests.** `services/test_emptied_member_counts_as_current.py`, and `tests/raft/conditions.rs` of the simulator.

**Cost.** `status` takes up to 1.8 s longer directly after a member has become silent, and a refusal of a change takes as long. Each leader
probes its members every 5.4 s. Version 5 adds `MemberStatus::condition`.
