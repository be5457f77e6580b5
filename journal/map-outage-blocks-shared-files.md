# Shared files and truncations blocked while the map service was down

- **Found by:** an independent model tester. Appends, `stat` and shrinking truncations waited for the whole outage.
- **Cause:** a metadata leader that had not loaded a routing map knew no storage server to get one from.
- **Fix:** each storage server announces its address to the metadata leader every 2 s. Loading the map on followers was
  rejected, because it does not help a member that starts during the outage. A leader that gets announcements, but no map
  for 20 s, transfers the leadership.
- **Test:** `test_map_outage_blocks_shared_files.py` in `tests/regressions`, and the simulator's
  `metadata_restart_during_a_map_outage`.
- **Cost:** one small request per server every 2 s; not measured.
