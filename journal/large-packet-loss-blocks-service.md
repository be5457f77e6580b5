# A leader whose large packets were dropped kept its leadership

**Found by** an independent model tester.

**Symptom.** The leader's links drop packets of over 1,500 bytes, as with jumbo frames on a switch port without them. The map
service then replaced no failed server, and large metadata calls blocked, without a time limit.

**Cause.** Heartbeats are small and have their own connection, so they kept the followers from an election.

**Fix.** Heartbeats and vote requests have 10 KiB of padding between members of this release. Detecting a stalled log instead
would miss replies that never arrive.

**Test.** `tests/regressions/services/test_large_packet_loss_blocks_service.py`. All four cases timed out without the fix.

**Limits**, from reading. Small log entries also count as heartbeats, so the election needs a pause between them, or one large
entry. A path that drops only the large packets *toward* the leader is not detected.

**Cost.** By calculation, each leader sends about 270 KiB/s more.
