# `remove --lost` advised giving up intact data

Found by a model tester, and by `rack_can_fail_without_loss`.

**Symptom.** After a power loss that two of six servers did not survive, the command refused `--accept-loss-if-restored`, and advised
`--accept-data-loss`. After a rack's failure, it did so if the groups reported late.

**Cause.** A group without a report counted as damaged whenever more than two holders had failed *or restarted*. A group that waits
for the log of a lost server cannot report before the removal.

**Fix.** An unreported group is one of three kinds:

| The group | Answer |
|---|---|
| Can report | A transient refusal, which the command repeats for 30 s |
| Cannot, and at most two holders are known to have failed | It lacks fragments only if a restarted server has an undetected old disk. `--accept-loss-if-restored` accepts exactly that |
| Cannot, and more have failed | Needs `--accept-data-loss` |

**Rejected.** Polling `status` from the command until the counts of unreported and unavailable groups match. It repeats the map service's
rule outside of it, and still prints the wrong advice after its timeout.

**Tests.** `servers/test_remove_lost_after_power_loss.py`, `servers/test_remove_lost_before_reports.py`, and
`removal_after_a_power_loss_needs_only_the_consent_to_skip_logs`.

**Cost.** None.
