# A new cluster changed its metadata leader until the first `server add`

**Found by** an independent tester.

**Symptom.** With only standby servers, the leader handed over after 21 s, and logged that it reached no storage server.

**Cause.** It took an empty routing map for one that it could not load.

**Fix.** It hands over for that reason only if the map service, which also supplies the map, does not answer.

**Test.** The regression case `standby_pool_changes_leader`.

**Cost.** None.
