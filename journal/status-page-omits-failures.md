# The status page omitted two failures

- **Found by:** an independent model tester. In a browser, the page said `unknown` and named nobody while three map
  members were down, and its headline omitted that writes fail in a full pool. It also said that a down server's data "is
  copied" before and after the repair.
- **Cause:** the page dropped the members' own answers when the request for the history failed, and had one headline for
  each health.
- **Fix:** it shows the same health and diagnoses as `status` without a leader, and has a headline for a full pool. The
  remedy for a down server depends on the state of the repair.
- **Test:** the last checks of `tests/browser/run`, and `tests/regressions/servers/test_page_of_a_full_pool.py`.
- **Cost:** the page waits 6 s for a leader instead of 8 s.
