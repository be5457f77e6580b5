# One failed link kept groups sealed after two crashes

- **Found by:** an independent model tester. Reads and writes blocked until the link was repaired, with the health `degraded`.
- **Cause:** the only possible coordinator could not reach a proposed member, and retried the same link without a limit.
- **Fix:** while pings to a peer fail, a random other server relays the tail and the extents that are fetched from that
  peer. The proposal keeps its one coordinator, so the model is unchanged: a relay is a part of the network. A group whose
  proposal is older than 30 s counts as unwritable, and has a diagnosis.
- **Test:** `test_link_and_two_crashes_seal_groups.py` in `tests/regressions`, the simulator's
  `failed_server_link_during_crashes`, and `group_whose_proposal_makes_no_progress_is_unwritable` in `map-service`.
- **Cost:** relayed data crosses the network twice; not measured.
