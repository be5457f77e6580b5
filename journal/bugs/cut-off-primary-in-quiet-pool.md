# A cut-off primary was never excluded in a quiet pool

**Found by** a model tester.

**Symptom.** A server lost its links to the other servers and the mounts, and still reached the services. A write to one of its groups still waited
after six minutes, and the server stayed `active`.

**Cause.** A server pings only the peers for which it has requests, and only a primary has requests for a write. The mount asked other servers to
probe the primary, but their failed probes did not reach their heartbeats.

**Fix.** After a failed probe, the server sends one more small ping. If that has no answer within 4 s, it starts the ordinary pings, whose failures it
reports. The evidence is always a server's own, so a mount with failed links excludes nobody.

**Rejected.** Starting the ordinary pings at once. Congestion makes many mounts probe, and a ping of 10 KiB that takes 1 s is already a failure report.
With the delay, a probe leads to a report only after 7 s without an answer.

**Test.** `tests/regressions/servers/test_cut_off_primary.py`.

**Cost.** None for working links. The timeouts add up to about 11 s until this exclusion.
