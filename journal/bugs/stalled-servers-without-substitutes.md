# Approvals counted hung servers that the detector did not exclude

Found by a model tester.

**Symptom.** With five servers, two of them down and the disk of a third hung, `remove --lost` gave up the two without
`--accept-data-loss`. Some files then had their only copy on the hung disk. With four of seven servers hung, `ok-to-stop` approved two
of the other three.

**Cause.** A copy counted unless the map excluded its server. The detector excludes no server if most stall, and never goes below
three members. It knew the stalls, but passed them only to the diagnoses.

**Fix.** `check_stalls` repeats the check of `ok-to-stop`, `maintenance` and `remove --lost` on a copy of the state in which every stalled
server is excluded. Passing the stalls as silent servers was rejected: a stall of 2 s on a loaded machine would have produced the advice
to accept data loss. The refusal names the stall instead, and the command repeats the request while a stall is shorter than 10 s.

**Tests.** `disks/test_stalled_servers_without_substitutes.py`, and `removal_waits_for_a_stalled_holder` and
`only_the_stalled_server_may_stop` in `state/tests/copies.rs`. The simulator cannot show the bug, because its disk survey also asks the map
which servers are reachable.

**Cost.** During a stall, these commands can take 10 s longer, or 30 s if new stalls keep starting.
