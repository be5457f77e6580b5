# A read returned the first part of a write within one block

**Found by** a model tester, with a linearizability checker.

**Symptom.** One process replaced a short file with ever longer versions, each in one `pwrite`. About 1 in 200 reads on another mount returned the new bytes,
cut at the old size. Reads on the same mount did too.

**Cause.** A read took its size before its data. That is right for an append, which changes no earlier byte, and no test combined an overwrite with growth in one block.

**Fix.** Under a lease, the size is taken together with the buffered writes, at the start and at the end of the read. Without one, the second attempt
also probes the rest of its request, and returns the data beyond the queried size once another query confirms it.

Repeating the read until the size is stable would starve a reader behind a fast writer.

**Tests.** `client/test_read_returns_part_of_a_write.py`.

**Cost.** One more round trip to the metadata service for an uncached read at the end of a file that grows during both attempts. If another mount extends the file
with a hole and writes below that end during those attempts, the read can end at that write instead of at the size.
