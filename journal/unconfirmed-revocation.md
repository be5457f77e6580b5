# A revocation succeeded without any storage server

**Found by:** an independent model tester.

**Symptom:** The map members restarted while the storage servers were down. `credential revoke` succeeded, and a later
`restore map` made the credential valid again.

**Cause:** A service that waited for its servers skipped the [wait for their confirmation](resumed-map-members.md).

**Fix:** Only an emptied service skips it, because its restore keeps the revocation. Otherwise the command fails.

**Test:** `tests/regressions/restore/test_unconfirmed_revocation_is_lost.py`.

**Cost:** The command must be repeated once the servers are up.
