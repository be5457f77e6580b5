# After a metadata outage, a growing `FALLOC_FL_ZERO_RANGE` gives a reader `SIGBUS` (open)

**Found by** a model tester. Release 0.4.0 does the same.

**Symptom.** After an outage of 21 s, the call and a load from its page wait 10 s more, and the reader dies. No byte is lost.

**Cause,** from the code. The kernel's clearing waits for the page, whose read is held until the size fence is lowered, which the call blocks. `decide_read` then refuses the read.

**Test.** `kernel_cache/test_zero_range_beside_size_fence.py`, as an expected failure.
