# A write within a reservation waited for a request of another tree

**Found by** a model tester, in a fix that no release has had.

**Symptom.** A tree was near its limit, and a mount died with credit in it. While one write waited for that credit, all writes within a nested
reservation blocked too, until the eviction.

**Cause.** The [queue of credit requests](recalled-credits-starve-writers.md) ordered a request in every enclosing scope, also in one whose limit the reservation lifts.

**Fix.** A request joins only the scopes whose limits apply to it. Alone, that would let the writers within the reservation starve the waiter again.
From feature version 5, a request therefore does not wait for the credits that another nested reservation covers. Those writes may exceed the limit anyway.

**Tests.** `writes_within_a_reservation_and_beside_it_do_not_wait_for_each_other` in `state::tests::quotas`, and `commands/test_quota_credits.py`.

**Cost.** A request that finds its room held by credits visits all quotas in memory. It was not measured.
