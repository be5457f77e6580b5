# `member add` hung for a member that had moved with its directory

**Found by:** an independent model tester.

**Symptom:** The command gave no output for minutes, and delayed later changes.

**Cause:** The leader waited for the old address for 9 s, and the command abandoned each attempt after 5 s.

**Fix:** The leader refuses the directory at once. The command allows 20 s for an attempt, and a failed addition removes
its learner.

**Test:** `tests/regressions/services/test_member_add_hangs_after_address_change.py`.

**Cost:** A member that moves needs an empty directory.
