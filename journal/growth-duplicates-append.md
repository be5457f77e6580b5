# A growing `ftruncate` made an append store its first part twice

**Found by** an independent model tester, as a regression of [an attempt to order those calls](append-beside-growth.md). No release has it.

**Symptom.** An append crossed a stripe while another mount grew the file. The file had the record's first part, zeros, and the whole record.

**Cause.** The growth started a new generation. A later piece was refused, and the client repeated the whole append, although its first
pieces had survived.

**Fix.** A growth starts no generation again. The tester once saw the same effect from a truncation into the record, which is not fixed.

**Test.** `tests/regressions/client/test_growth_duplicates_append.py`, with an expected failure for that truncation.
