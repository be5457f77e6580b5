# A metadata queue of over 4 s stopped all progress

**Found by** a model tester.

**Symptom.** 150 clients with 128 ranks each created no file in 65 s over a path on which 4 ranks each create 260 to 420 per second.

**Cause.** Three feedback loops.

1. Each attempt ended after `ATTEMPT_TIMEOUT`. Its late reply was discarded, and the request was sent again, to the followers too.
2. A change got its deadline before it waited in the client's queue, and all of a client's changes entered the network at once. Most expired, and were sent again.
3. Each timeout started TLS handshakes with the other members, and connections were closed after 10 s of silence. Behind a queue of 3 s with losses, those
   handshakes timed out too. Their repetitions alone filled the path.

**Fix.** An attempt stays open, and its late reply counts. A change gets its deadline when it is sent, and batches and separate changes have windows. The
timeouts of calls and connections grow with the kernel's round trip. See [the design](../design/metadata-overload.md).

**Failed attempts.** The first two fixes passed the case with one mount, and left 150 clients at 7 files per second. Two versions that inferred congestion from slow
replies reached 60, because a client that gets no reply learns nothing.

**Tests.** `test_queued_requests_make_progress` and `test_creates_continue_on_a_congested_path` in `tests/regressions/overload`, and
`slow_leader_gets_one_request_and_its_late_reply_is_used` in the transport.

**Cost.** On a congested path, a frozen leader is noticed up to 15 s later, and a silent connection is closed up to 40 s later. Below an estimated round trip of
250 ms, no timeout changes. A burst of over 32 separate changes can take one or two more round trips.
