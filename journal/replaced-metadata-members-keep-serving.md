# Replaced metadata members served while they did not reach the map service

**Found by:** a model developer, who checked the [wait after a pause](resumed-metadata-members.md).

**Symptom:** `restore namespace` replaced members that were cut off from the map service, or that restarted during its outage.
A `mkdir` of their old mount succeeded, and the restored namespace lacked it.

**Cause:** A failed query of the map service counted like an answer, so that I/O would continue during an outage.

**Fix:** A leader serves clients for 20 s after the start of a query that would have shown a restore, which takes longer. If the
map service is silent or empty, it asks a majority of the storage servers that have copies. A leader without either
transfers the leadership after 10 s. Operators' requests, such as a backup, need no confirmation. It needs feature version 3.

A renewal also shortens the lease by the age of the confirmation. Without that, an old mount read its cache for up to 18 s
after the restore.

Members that were paused during an outage of the map service now serve again before its end.

**Test:** `tests/regressions/restore/test_resumed_metadata_members.py`, and `test_storage_servers_confirm_namespace`.

**Rejected:** Answers from all but two servers. One failed rack would then stop all calls during an outage of the map service.

**Cost:** All calls wait while the map service and half of the storage servers are down. During an outage of the map service,
a new leader needs a few seconds more, and queries every storage server every 5 s.

**What remains:** Replaced members keep serving if most storage servers run with them, cut off from the others, and were
removed from the cluster before the restore.
