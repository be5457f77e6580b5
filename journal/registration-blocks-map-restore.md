# A new server's registration blocked the map restore

**Found by:** an independent model tester.

**Symptom:** After one empty server had registered with the emptied service, `restore map` was refused.

**Cause:** The test for an empty service was that it had no servers.

**Fix:** The test is now that no group has had members. Once a server has shown a newer map, the leader accepts no
registration or other change. A server that registered earlier is kept under a new ID: its process exits, and joins at
its next start.

**Test:** `tests/regressions/restore/test_registration_blocks_map_restore.py`. `state::tests::restores` covers the new
ID.

**Cost:** None.
