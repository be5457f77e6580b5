# An io_uring read into a mapping was lost with an indirect submission queue

**Found by** an independent model tester.

**Symptom.** A program that always uses its ring's first entry reads into a shared mapping. 59 to 110 of 1,000 reads were
missing from the saved file.

**Cause.** The mount took a position of the queue for the index of its entry, and ignored the array between them.

**Fix.** It reads the array. The ring does not say whether it has one, so zeros count as an array only for a position whose
own entry was never used. The array of a ring with 32-byte completions is still not found.

**Test.** `tests/regressions/io_uring/test_indirect_submission_loses_read.py`.

**Cost.** One more read of the caller's memory for each search of a ring.
