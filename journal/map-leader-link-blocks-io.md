# A failed link to the map leader kept a healthy server down

- **Found by:** an independent model tester. With three servers all writes blocked, and with two more crashes reads did.
- **Cause:** heartbeats and map updates needed the direct link to the leader.
- **Fix:** [followers forward](leader-link-evicts-mount.md) both.
- **Test:** `test_map_leader_link_blocks_io.py` in `tests/regressions`, and the simulator's
  `servers_cut_off_from_the_map_leader`.
- **Cost:** that of forwarding. The leader cannot probe such a server, so it detects a crash only by the silence.
