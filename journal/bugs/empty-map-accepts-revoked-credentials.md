# An emptied map service accepted revoked credentials

**Found by** a model tester; the documents named a part of it.

**Symptom.** Emptied map members showed their status to a revoked credential, and accepted it in Raft requests and in offers of a map. If
`cluster create` ran while the storage servers were down, a revoked administrator could then run any command.

**Cause.** They learned revocations only from storage servers, whose addresses are in the lost map.
[The design](../design/explicit-creation.md#limit) assumed that nothing else in their reach knew them.

**Fix.** Every metadata member saves the revoked IDs, and a map member's file has their addresses. An empty map member asks them before it
accepts a connection, and every second until its map has a storage server. It refuses and saves each ID that a majority reports, so a
former member at one of the addresses can revoke nobody.

**Limit.** If most metadata members are down or empty too, and no storage server has offered its map, no running node knows the
revocation. The members' inputs are then those of a new cluster, which must be able to form.

**Test.** `test_empty_map_takes_revocations_from_metadata_members` in `restore/test_empty_map_accepts_revoked_credential.py`. The other
cases of that file now also stop the metadata members, so that they still reach the remaining guards.

**Cost.** An empty map member starts up to 2 s later if a metadata member is silent. `ListRevokedCredentials` is a new method.
