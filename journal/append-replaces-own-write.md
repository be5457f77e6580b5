# A library `append` replaced a concurrent write of its client

**Found by** an independent model tester.

**Symptom.** One client wrote 2 MiB to an empty file and appended 4 bytes at the same time, with a full write buffer. Both calls
succeeded, and the file started with the 4 bytes.

**Cause.** Under the exclusive lease, the append took the size and then waited for the buffer, behind the write.

**Fix.** Appends and `write_into_hole` hold `buffering_lock` exclusively from their size query until their data is buffered.
Other buffered writes hold it shared. Its holders wait only for the servers.

**Test.** `append_keeps_a_write_of_its_client_that_waits_for_the_write_buffer`.

**Cost.** One more lock for each buffered write. Not measured by itself.
