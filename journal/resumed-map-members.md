# Replaced map members that resumed received the evictions

**Found by** an independent model tester.

**Symptom.** Three map members were paused, replaced with `restore map`, and resumed. Restarted metadata members recorded their
evictions there, so no storage server refused the evicted mount. It overwrote saved files in 2 of 8 evictions.

**Cause.** An eviction counted once a majority of any map service had committed it. A restore takes the map from the
storage servers, so it also dropped an eviction that had reached none. A leader looked for a restore only after a restart.

**Fix.**

| Change | It counts when |
|---|---|
| An eviction, a revocation, the fence of `restore namespace` | So many servers report its revision that every restore needs one of them |
| Any other change by an operator | The servers that answer within 1 s show no restore. Silent servers must remain removable |
| A position of the metadata log | The answer is not from before a restore that the member knows of. After a restore, the leader records its position again |

A leader without heartbeats from enough servers asks them for their epochs, and exits if one shows a restore.

**Test.** `test_resumed_map_members_take_evictions` and `test_map_restore_loses_eviction`, in `tests/regressions/restore/`.

**Cost.** An eviction waits for the next heartbeats, which are 250 ms apart. It does not finish while more than two servers
are down and fewer than three are up.

**Limit.** Replaced members that reach no storage server still accept drains and settings, which have no effect.
