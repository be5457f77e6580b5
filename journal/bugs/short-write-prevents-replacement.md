# A short write prevents `mount --replace` while its descriptor stays open (open)

**Found by** a model tester.

**Symptom.** A long write gets a short count at a quota, and its thread writes no more. The idle mount refuses every replacement, because
"a long read or write call has not ended". Release 0.4.0 does the same.

**Cause, from the code.** The thread's history counts `LastRequest::Failed` as an unfinished call while the thread is alive.

**Fix, not tried.** Hand the deferred error over, or drop it once the thread's count of write calls has changed.

**Test.** `replacement/test_short_write_blocks_replacement.py`, as an expected failure.
