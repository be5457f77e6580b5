# An append beside another mount's growing `ftruncate` gave an impossible size

**Found by** an independent model tester.

**Symptom.** At the size S, an append of 100 bytes raced with `ftruncate(S + 50)`. In 253 of 300 rounds the size was S + 100, which neither order gives.

**Cause.** The append's condition is checked by a storage server, and a growth changed only the metadata service's size.

**Fix.** From feature version 3, such a growth starts a new generation, like a shrinking one, if another client has the file open for
writing. An earlier append is then cut, and a later one is refused and queries the size again.

**Still open.** Under a range lease, the client sends a growth like an `fallocate`. The append that ends the range leases can therefore
still give S + 100. Checking under the lease lock that the lease has not been returned should fix that, and was not built. [Other ways to extend a file](append-lands-below-saved-size.md) are not covered.

**Cost.** That growth waits for the other writers and the storage servers. Not measured.

**Test.** `tests/regressions/client/test_append_beside_growth.py`, with an expected failure for that append.
