# An emptied map service accepted revoked credentials

**Found by:** the developers, who had documented it as a limit.

**Symptom:** A revoked administrator could run `restore map`.

**Cause:** Only the lost state had the revocations.

**Fix:** The servers' offers carry the revoked IDs, and the leader refuses them from then on. `restore map` and
`credential revoke` first wait for the offers, and check their caller against those and the backup.

**Test:** `tests/regressions/restore/test_empty_map_accepts_revoked_credential.py`.

**Cost:** `credential revoke` needs a storage server that runs or has registered.

**What remains:** Until the first offer arrives, the emptied service cannot know a revocation. A revoked administrator
can then change its members, and a revoked storage server can register or offer a map.
