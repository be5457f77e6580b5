# A scripted move of all members disconnected running processes

**Found by** a model tester.

**Symptom.** A loop replaced and stopped five members in 1.4 s. Mounts and storage servers then knew only stopped members, until their restart.

**Cause.** A process learns the members from a redirect, or from a query every 3 s. Nothing kept a known member alive for that long. An
idle process also asked only its last leader, even after that had stopped or left.

**Fix.** The leader changes the voters only once a reachable one of the new set has been a member for 6 s, or is in its own configuration. A
process whose leader does not answer, or no longer leads, asks all members that it knows.

**Rejected.** A delay at the end of every `member add` would cost 30 s for five replacements, and an interrupted command would skip it.

**Limit.** A process that is paused or cut off during the move of all five still needs a restart with a current file.

**Test.** `services/test_moved_members_stay_known.py`.

**Cost.** The replacement of the last older member can take up to 6 s longer.
