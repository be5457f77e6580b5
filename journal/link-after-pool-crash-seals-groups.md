# One failed link kept groups sealed after a crash of the pool

- **Found by:** an independent model tester. All servers were up again, and about 200 groups never became active.
- **Cause:** the candidate with the longest log needed the log end of a candidate that it could not reach.
- **Fix:** that query is [relayed](link-and-two-crashes-seal-groups.md) too. Letting another candidate with an equal log
  coordinate was rejected, because two coordinators of one proposal could stage different tails.
- **Test:** `test_link_after_pool_crash_seals_groups.py` in `tests/regressions`, and the simulator's
  `failed_server_link_during_crashes`.
- **Cost:** none without a failed link.
