# Stores to a mapped header clear another mount's saved bytes after a truncation (open)

**Found by** an independent model tester.

**Symptom.** One mount keeps storing to the first bytes of a mapping. Another truncates the file within that page, writes 200
bytes at its end, and saves. In 1 to 3% of the rounds, those bytes become zeros.

**Cause**, not traced. The kernel probably clears the rest of the dirty page for the lower size, and the mount takes the zeros for stores.

| Tried: zeros count as unchanged beyond | Result |
|---|---|
| Each size that the kernel has got since the page's read | 6 of 6 runs failed |
| That, and the end of each partial write of the page | 14 of 20 runs failed |

Both were removed. Counting zeros beyond an earlier size as unchanged would lose real stores of zeros.

**Test.** `tests/regressions/kernel_cache/test_mapped_header_clears_saved_tail.py`, an expected failure.
