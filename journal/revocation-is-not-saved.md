# A revocation counted before any storage server had saved it

**Found by:** an independent model tester, by reading. A model developer reproduced it.

**Symptom:** While the servers could not write their maps, `credential revoke` and `server remove` reported a revocation. After
a restart of the servers and `restore map`, the credential was valid.

**Cause:** Heartbeats reported the revision in memory. `server remove` did not wait for them at all.

**Fix:** Heartbeats also report the saved revision. Revocations, evictions and the fence of a restore wait for that.
`server remove` waits like `credential revoke`, and says so if too few servers are up.

**Test:** `test_revocation_is_not_saved`.

**Cost:** Those steps wait for one more sync, and do not finish while most servers of a small pool cannot write their maps.
