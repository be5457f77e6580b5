# An overwrite at a limit waited for the measurements of all quotas

**Found by** a model tester, in a fix that no release has had.

**Symptom.** Each overwrite of a sparse file in a full tree took 6 to 8 s, while a program updated a large sparse file under another quota.

**Cause.** The first request for credit of such a write is always refused, and the client then asks only for its holes. The leader deferred that refusal
for two passes over all estimates.

**Fix.** Before it defers a refusal, the leader probes the write's range. If that has no hole, the refusal is immediate, and the client needs no credit.
A probe by the client before each request would have slowed writes far from a limit. A write that fills a hole still waits for whole passes.

**Test.** `commands/test_quota_measurements.py`.

**Cost.** Up to 32 probes for each attempt that is refused while estimates exist.
