# A leader whose large packets were dropped kept its leadership

**Found by** an independent model tester.

**Symptom.** The leader's links drop packets of over 1,500 bytes, as with jumbo frames on a switch port without them. The map
service then replaced no failed server, and large metadata calls blocked, without a time limit.

**Cause.** Heartbeats are small and have their own connection, so they kept the followers from an election.

**Fix.** Between members of this release, vote requests have 10 KiB of padding, and so has one heartbeat and one append in
each second. Padding only the heartbeats was not enough: another tester kept the leader with five `utime` calls a second. Detecting
a stalled log instead would miss replies that never arrive.

**Test.** `tests/regressions/services/test_large_packet_loss_blocks_service.py` and `test_small_commits_keep_faulty_leader.py`.
All five cases timed out without the fix.

**Limit**, from reading. A path that drops only the large packets *toward* the leader is not detected.

**Cost.** By calculation, each leader sends up to 80 KiB/s more.
