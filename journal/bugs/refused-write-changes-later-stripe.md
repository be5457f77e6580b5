# A refused write changes bytes beyond its count (open)

**Found by** a model helper from the code. A model tester reproduced it.

**Symptom.** In a full pool, an unbuffered `pwrite` covers a hole and an allocated range in the next stripe. It returns -1, and 512 KiB of it
are stored. Release 0.4.0 does the same.

**Cause, from the code.** A server's refusal of one piece does not stop the write's later pieces.

**Fix.** None was tried.

**Test.** `client/test_refused_write_changes_later_stripe.py`, as an expected failure.
