# A revocation on an emptied map service claimed to be in effect

**Found by:** an independent model tester.

**Symptom:** `credential revoke` succeeded, and the revoked mount kept writing until `restore map`.

**Cause:** The emptied service records the revocation for the restore, but no node follows its map.

**Fix:** The command fails, and says that the recorded revocation takes effect with the restore.

**Test:** `tests/regressions/restore/test_revocation_beside_empty_map.py`.

**Cost:** None.
