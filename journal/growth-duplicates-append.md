# A growing `ftruncate` made an append store its first part twice

**Found by** an independent model tester, as a regression of [an attempt to order those calls](append-beside-growth.md). No release has it.

**Symptom.** An append crossed a stripe while another mount grew the file. The file had the record's first part, zeros, and the whole record.

**Cause.** The growth started a new generation. A later piece was refused, and the client repeated the whole append, although its first
pieces had survived.

**Fix.** A growth starts no generation again. A truncation into the record had the same effect. It now
[waits for the append lock](append-beside-growth.md), which an append of several pieces holds.

**Test.** `tests/regressions/client/test_growth_duplicates_append.py`, and `truncation_waits_for_the_last_piece_of_an_append`.

**Cost.** A truncation waits for a running append of several pieces.
