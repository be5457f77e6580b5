# `credential revoke` ended a running member

**Found by:** an independent model tester.

**Symptom:** A member that shared the credential of a replaced one exited, without `--force`.

**Cause:** A credential's row has one name, and only the member of that name was checked.

**Fix:** The command connects to each member, and compares the credential that it presents.

**Test:** `tests/regressions/access/test_revoke_ends_running_member.py`.

**Cost:** None.
