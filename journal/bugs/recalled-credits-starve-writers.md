# Calls under a quota hung while another process kept writing

**Found by** a model tester.

**Symptom.** A write or `fallocate` that needed the other writers' credits was blocked until they ended.

**Cause.** The service recalled the credits and remembered no waiter. Their holders got new ones before the waiter's next attempt.

**Fix.** The leader gives each request a ticket, which lasts while the client repeats it. A later request for credit that a waiter has recalled is told to repeat itself.
It needs no feature version.

**Rejected.** A queue in the replicated state would keep the ticket of a killed call. A request cannot wait in the leader, because its client releases no credit meanwhile.
A strict order among the waiters would cost one retry delay for each of thousands of mounts.

**Tests.** `leader::credit_queue::tests`, and `commands/test_quota_credits.py`.

**Cost.** While one request waits for the eviction of a failed holder, all writers under that limit wait. A killed waiter delays them by 2 s.
