# `member list` showed stopped members as current

**Found by:** an independent model tester.

**Symptom:** A fast rolling restart stopped three of five members, each approved by the list.

**Cause:** Any reply of the last 1.8 s counted.

**Fix:** The leader calls each member for the list. A failed connection makes it unreachable.

**Test:** `tests/regressions/services/test_member_list_shows_stopped_member_current.py`.

**Cost:** Up to 150 ms for each list.

**What remains:** A member whose machine has just lost power or its link stays `current` for 1.8 s.
