# A leader without a quorum blocked the election

- **Found by:** an independent model tester. One follower was down, and the leader reached only one of the three others.
  Those three elected nobody.
- **Cause:** the leader stopped serving, but kept sending heartbeats, so that one follower refused every pre-vote.
- **Fix:** after 1.8 s without a quorum, the leader alternates 0.9 s with heartbeats and 2.7 s without. openraft's
  `quorum_loss_probe_interval` was rejected: it starts after 0.9 s, before the followers' election timeout, so a short pause
  of the leader would cause an election.
- **Test:** `test_leader_without_quorum_blocks_election.py` in `tests/regressions`, and the simulator's
  `leader_that_reaches_a_minority`.
- **Cost:** a majority that returns while heartbeats are suspended holds an election, or waits up to 2.7 s; not measured.
