# `server remove` on an emptied map service revoked running servers

**Found by:** an independent model tester.

**Symptom:** The command reported no change, and revoked the credentials in the files beside `--config`.

**Cause:** A credential without a row was taken for one of an earlier release.

**Fix:** Changes of servers are refused once the loss is known. Without a group table, the command revokes nothing, and
`credential revoke` of a node needs `--force`.

**Test:** `tests/regressions/restore/test_remove_on_empty_map_ends_servers.py`.

**Cost:** None.
