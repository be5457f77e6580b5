# An emptied map service accepted revoked credentials

**Found by:** the developers, who had documented it as a limit.

**Symptom:** A revoked administrator could run `restore map`.

**Cause:** Only the lost state had the revocations.

**Fix:** The servers' offers carry the revoked IDs, and the leader refuses them from then on. `restore map` and
`credential revoke` first wait for the offers, and check their caller against those and the backup.

**Test:** `tests/regressions/restore/test_empty_map_accepts_revoked_credential.py`.

**Second fix:** With all storage servers stopped, a revoked administrator could remove members, which outlasted the restore.
The service now refuses that while its map has no server.

**Cost:** `credential revoke` needs a storage server that runs or has registered. A new cluster must start one before it
changes the members of the map service.

**What remains:** Until the first offer arrives, a revoked administrator can query and configure the empty map, and a revoked
storage server can register or offer a map. No complete fix exists: without a node that has the revocations, the service
cannot be told from that of a new cluster, which must accept these requests. An expected failure in the same file shows it.
