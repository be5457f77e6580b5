# An append beside another mount's growing `ftruncate` gives an impossible size (open)

**Found by** an independent model tester.

**Symptom.** At the size S, an append of 100 bytes raced with `ftruncate(S + 50)`. In 253 of 300 rounds the size was S + 100, which neither order gives.

**Cause.** The append's condition is checked by a storage server, and a growth changed only the metadata service's size.

**Failed attempt.** A growth beside another writer started a new generation, like a shrinking truncation. That ordered the two calls, except
for the append that ends the range leases. It was undone, because it [duplicated bytes](growth-duplicates-append.md), whereas this bug loses none.

**Test.** `tests/regressions/client/test_append_beside_growth.py`, two expected failures.
