# A repeated `server remove` revoked the successor's credential

**Found by:** an independent model tester, by reading. A model developer reproduced it.

**Symptom:** After `server remove NAME` and `credential issue NAME`, the same removal revoked the new credential.

**Cause:** The removal revoked every credential with that name that no registered server used.

**Fix:** It revokes nothing more if the server is removed and a credential with its name is revoked.

**Test:** `test_repeated_removal_revokes_credential`.

**Cost:** None.
