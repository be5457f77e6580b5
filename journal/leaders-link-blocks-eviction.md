# One failed link between the two leaders blocked all evictions

- **Found by:** an independent model tester. A dead mount kept its lock for as long as the link was down, with the health `ok`.
- **Cause:** the map service must record an eviction, and only its leader could be called.
- **Fix:** [followers forward](leader-link-evicts-mount.md). `status` reports a metadata leader that has had no answer from
  the map service for 20 s.
- **Test:** `test_leaders_link_blocks_eviction.py` in `tests/regressions`, and the simulator's
  `metadata_leader_cut_off_from_the_map_leader`.
- **Cost:** that of forwarding.
