# Member commands shrank a service without a report

**Found by:** an independent model tester.

**Symptom:** `member add --replace` with a member's address left four members, and the health was `ok`. A mistyped name
added a sixth.

**Cause:** Only a reachable majority was checked, and the health did not count members.

**Fix:** Both mistakes are refused. The health is `degraded` while a service has fewer than five voters. `member remove`
keeps no lower limit, because a small service is a valid choice.

**Test:** `tests/regressions/services/test_member_commands_shrink_service.py`.

**Cost:** A cluster with small services is never `ok`.
