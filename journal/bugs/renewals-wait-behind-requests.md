# Running clients were evicted behind a metadata queue

**Found by** a model tester.

**Symptom.** 150 clients with 128 ranks each created files over a path of 1 Mbit/s to the metadata service. 111 of them were evicted within
130 s, which fails their unsaved writes.

**Cause.** A renewal shared its connection with all other requests, and only renewals counted. Each request is repeated after 4 s, so a queue
of that length grows until a renewal needs longer than the session timeout.

**Fix.** Renewals have a `ServiceClient` and connections of their own. The leader also delays a session's timeout at the arrival of a poll,
a mutation or a query with leases. The client's validity still counts only from the sending of an answered poll, so it ends first. Requests do not delay
an eviction that an operator or a link report has ordered.

With the fix, the same load evicted 1 of 150 clients, in one run. That path also drops packets, and I did not find out what happened to that client's
connections. The clients still [make no progress](metadata-queue-stops-progress.md).

**Failed attempts.** Smaller loads in the test passed without the fix. One mount seems to have only about a dozen of these requests in flight, and a timed-out renewal
also goes through each follower, so all five connections must be full for longer than the timeout.

**Test.** `test_queued_requests_do_not_evict_mount` in `tests/regressions/overload/test_metadata_queue.py` shows the separate connection.
The rule for other requests has only the unit test `requests_delay_only_the_timeout_of_a_renewable_session`, and no scenario.

**Cost.** Each metadata member has two connections for each client instead of one, and the leader gets twice the queries of its members. The other requests no longer
learn of a new leader from the renewals. If the old one is silent, an idle client's first call can therefore take 4 s longer during the next seconds.
Neither cost was measured.

The change shifted the simulator's seeds, and none of 400 then detected the absence of `WholeReadRetry`. Only one had before, because the scenario's overwrite waited for the
reader's lease. `overwrite_during_a_coded_read` now ends that lease first, and 20 of 20 seeds detect it.
