# A copy of a member's directory shrank its service

**Found by:** an independent model tester.

**Symptom:** The leader removed the member that had started on the copy, and the health was `ok` with four members.

**Cause:** An ID that was a member at another address was accepted as a new member.

**Fix:** The leader refuses such an ID. A member does not start on a directory whose owner has another name and another
address.

**Test:** `tests/regressions/services/test_cloned_member_directory_shrinks_service.py`.

**Cost:** None.
