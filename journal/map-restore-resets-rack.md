# A restart after a map restore undid `server set --rack`

**Found by:** an independent model tester.

**Symptom:** Each restart moved a server that the backup lacked to the rack in its file.

**Cause:** Its record had no configured rack, so the unchanged file looked changed. Its mount points were lost in the
same way.

**Fix:** Both come from the server's offer. Without one, the configured rack is unknown unless the backup has the
current incarnation, and the next registration adopts it without changing the row.

**Test:** `tests/regressions/restore/test_map_restore_resets_rack.py`.

**Cost:** If a server is down during the restore, a change of the rack in its file is ignored once.
