# Emptied members created no service after a replacement

**Found by:** an independent model tester.

**Symptom:** `restore` found no leader, although all five members ran.

**Cause:** Only the member with the lowest address creates a service, and not if its file has `join_existing` or lists a
removed member.

**Fix:** If all members in the operator's file have stayed empty for 10 s, the restore makes them create the service. It
names those that do not answer, and is refused while a member with state calls the founder. Automatic creation is not
relaxed.

**Test:** `tests/regressions/restore/test_restore_after_member_replacement.py`.

**Cost:** None.
