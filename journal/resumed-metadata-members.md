# A replaced metadata service confirmed changes after a pause

**Found by:** a model developer, who looked for the mistake of the [resumed map members](resumed-map-members.md).

**Symptom:** All members were paused, replaced with `restore namespace`, and resumed while the map service was down. A
`mkdir` of an old mount succeeded in the replaced namespace.

**Cause:** The members trusted the map service's last answer, however old.

**Fix:** A member that was paused for about 20 s answers no request and starts no truncation until the map service has
answered. A restore waits longer than that after its fence. Before feature version 3, the member waits at most 10 s.

**Test:** `tests/regressions/restore/test_resumed_metadata_members.py`.

That covered only a pause. [A later fix](replaced-metadata-members-keep-serving.md) covers restarts and failed links.
