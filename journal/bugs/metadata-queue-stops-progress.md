# A metadata queue of over 4 s stops all progress (open)

**Found by** a model tester.

**Symptom.** 150 clients with 128 ranks each created no file in 65 s over a path on which 4 ranks each create 260 per second.

**Cause.** Each attempt ends after `ATTEMPT_TIMEOUT`. Its late reply is discarded, and the request is sent again, to the followers too. The copies
lengthen the queue, so it never drains.

**State.** [Such clients are rarely evicted now](renewals-wait-behind-requests.md). The fix needs attempts that last while their connection advances;
see [the plan](../design/overload.md). It was not attempted.

**Test.** `test_queued_requests_make_progress` in `tests/regressions/overload/test_metadata_queue.py`, an expected failure. It shows that repetitions keep 17 s of requests unfinished
after 45 s, and not a complete stop. Even one at a time, a request that needs 1 s on that connection takes 3 s, probably because its deadline expires.
