# Truncations hung after all map members had been replaced

- **Found by:** an independent model tester. Shrinking a file, and reading a dead mount's file, never returned.
- **Cause:** the metadata leader loaded its first routing map at its first truncation, from the configured map members only.
- **Fix:** the leader follows the map all the time, from the current map members and from the storage servers that announce
  themselves to it. A mount whose sources fail three times in a row gets those addresses from the leader.
- **Test:** `test_replaced_map_members_hang_truncation.py` in `tests/regressions`.
- **Cost:** the leader keeps one poll open at one storage server; not measured.
