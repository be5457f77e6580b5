# A hung disk that could not be replaced blocked reads

- **Found by:** an independent model tester. With three servers, one hung disk and one restart, every read hung.
- **Cause:** the stalled server was not excluded, because fewer than three would remain. The next proposal named it, sealed
  the groups, and waited for its sync. Degraded reads need a proposal without members.
- **Fix:** a server that has stalled for 10 s is always excluded if a proposal names it as a member.
- **Test:** `test_hung_disk_blocks_reads.py` in `tests/regressions`, and
  `stalled_server_is_excluded_when_a_proposal_waits_for_it` in `map-service`.
- **Cost:** if most disks stall for 10 s during a configuration change, their groups now move to the other servers.
