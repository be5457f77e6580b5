# A disk with syncs of over 10 s livelocked every configuration change

- **Found by:** an independent model tester. After the fix of [hung-disk-blocks-reads.md](hung-disk-blocks-reads.md), with
  three servers and one restart, no write finished in 130 s.
- **Cause:** the server was excluded after 10 s of its sync for a proposal, and readmitted when the sync ended. The next
  proposal needed a new sync.
- **Fix:** if a stall of over 10 s has ended within five minutes, a proposal waits twice as long for that server, up to
  120 s. Syncs that take longer still never finish a proposal.
- **Test:** `tests/regressions/disks/test_slow_sync_blocks_writes.py`, and
  `proposal_waits_longer_for_a_server_whose_last_stall_has_ended` in `map-service`.
- **Cost:** if that disk then hangs, the groups stay sealed for the longer time.
