# A cycle of `fcntl` waits that a grant closed was not detected

**Found by** the model developer of [undetected-lock-cycle.md](undetected-lock-cycle.md); it was a known issue.

**Symptom.** One thread of a process got a lock while another one waited. Two calls then waited for each other forever.

**Cause.** The service searched for a cycle only when it queued a request.

**Fix.** From feature version 3, the leader also searches at each `WaitForLock`, which a client repeats every 2 s. It follows only
older requests, so one request of a cycle gets `Deadlock`. Its client cancels it, and reports a grant if that came first. Removing
the request in the replicated state would need a stored result, because a request that has left the queue counts as granted.

**Tests.** The regression case `grant_closes_lock_cycle`, and `locks::cycle_that_a_grant_closes_fails_only_its_newest_request`.

**Cost.** One search for each waiting `fcntl` call every 2 s. It reads only the queues of the blocking sessions. Not measured.
