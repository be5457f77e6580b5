# `locate --damaged` listed intact files as lost

Found by a model tester.

**Symptom.** A server that lacked a disk started before the other members. For 19 s after their start, `status` advised deleting
25 files with two valid copies.

**Cause.** The server had reported the blocks as unrepairable while no other holder was up. The map service combined that report
with the servers that were down at the time of the question, so no return seemed to help.

**Fix.** A report names the incarnations that have confirmed it. An entry counts only while its group has no other reachable holder.

**Rejected.** Dropping the entries when a holder returns. They are also the list that a restarted server checks again, so a restart
of all servers would have hidden real corruption until the next scrub.

**Tests.** `test_report_from_before_the_other_holders_start_is_no_loss`, and `unrepairable_data_is_lost_only_if_every_holder_has_confirmed_it`.

**Cost.** The map stores the incarnations only from feature version 5. After a holder's restart, real corruption shows as `degraded` until the next check, about 2 s later.
