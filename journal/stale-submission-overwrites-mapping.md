# The mount stored an io_uring read at a finished read's address

**Found by** an independent model tester, as a regression of [the fix for reads into mappings](reads-into-mappings.md). No release has it.

**Symptom.** A read into a private buffer also replaced saved bytes in a shared mapping, into which another ring had once read the same range.

**Cause.** The running read's submission entry had been reused, so the finished one was the only match.

**Fix.** Only the entries between a queue's head and tail count. The kernel advances the head after it has issued them, so they have not
completed earlier. A linked or deferred read into a mapping is therefore unprotected.

**Test.** `tests/regressions/io_uring/test_stale_submission_overwrites_mapping.py`.
