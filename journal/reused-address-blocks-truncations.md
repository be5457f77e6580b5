# A reused address blocked all trims and large truncations

- **Found by:** an independent model tester. A drained server was still in the map, and another program answered at its
  address. `truncate` of a large file never returned.
- **Cause:** the search for a file's groups asks every server, and ended at the first failed handshake, although it did
  not need that answer.
- **Fix:** that of [reused-address-fails-io.md](reused-address-fails-io.md).
- **Test:** `tests/regressions/servers/test_reused_address_blocks_truncations.py`, and
  `search_ignores_a_server_whose_address_leads_to_another_cluster` in `data-client`.
- **Cost:** none.
