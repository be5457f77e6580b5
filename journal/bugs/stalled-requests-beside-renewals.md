# A mount whose requests stalled blocked other mounts without a limit

**Found by** a model tester. It was a regression of [the renewals' own connection](renewals-wait-behind-requests.md), and was never released.

**Symptom.** A mount's link to the metadata members dropped packets of over 600 bytes. Another mount's write to one of its files was still blocked
after seven session timeouts, and nobody was evicted. Release 0.4.0 had evicted the mount.

**Cause.** The small renewals passed, while the return of the recalled lease waited on the stalled connection. An unanswered recall had no timeout.

**Fix.** The leader knows who waits for a session: recalls, queries, invalidations, retention leases and queued locks. It probes such a session on the
path of its requests, and refuses its renewals after a session timeout without any request. The client confirms its end on the renewals' connection.
[The design](../design/dead-clients.md) has the rejected options.

**Failed attempt.** The first version counted from the last request, and also during a pause. A model tester showed that a lock holder that was paused for
56 s was then evicted, because its last request was up to 10 s older. The count now starts at the first unanswered probe, and omits each gap in the renewals.

**Tests.** `tests/regressions/overload/test_stalled_requests_beside_renewals.py`, and the scenario `stalled_requests_of_a_lease_holder`, which fails without
`StallEviction`. `idle_holder_of_an_awaited_lock`, which includes that pause, and `test_queued_requests_do_not_evict_mount` show that a running client stays.

**Cost.** A client that holds an awaited lock answers one query every 5 s. The eviction can come a sixth of the timeout late, and a new leader restarts this count.
A path that delivers the probes' answers, but never the one request that a lease's return waits for, is not detected.
