# Each leader change restarted a dead mount's timeout

**Found by** a model tester, in a record of calls under faults.

**Symptom.** Calls waited 102 s for a dead mount instead of 60 s. With a leader change every 7 s and a timeout of 12 s, they still waited after ten leaders.

**Cause.** Renewals are not replicated, so a new leader had to assume that each session had just been renewed. A leader that had been paused did the same.

**Fix.** The leader [replicates the silence](../design/dead-clients.md#timeouts-across-leaders) of the few sessions whose renewal is overdue, and the next one continues from it.
A pause now only shifts the timeouts by its duration.

**Failed attempt.** A model tester showed that a pause of 57.5 s could then end in an eviction, because the resumed mount first waited 4 s for the hung former leader.
An inherited silence now has a timeout that is longer by that time, once and not for each leader.

**Tests.** `test_leader_changes_do_not_restart_the_timeout_of_a_dead_mount` in `tests/regressions/overload/test_paused_mounts.py`. The scenario
`leader_changes_beside_a_dead_client` fails without `InheritedSilence`, and `late_renewal_before_a_leader_change` without `SilenceEnd`.

**Cost.** Two commits per second while any session is silent, and one before the first renewal after a silence of 3 s. Each leader change loses up to 1 s of the count,
and terms of less than about 4 s do not start it. It needs feature version 5.
