# A read during a `sendfile` saw a part of a block

**Found by** a model tester; it was a documented limit. It applied to `copy_file_range` too, once the kernel did the copying.

**Symptom.** While `sendfile` overwrote a file at an unaligned offset, reads returned blocks with the new bytes up to the end of
a filling of the kernel's pipe, and the old bytes after it.

**Cause.** Each filling is a separate write, and the kernel releases the inode lock between them.

**Fix.** After a full filling that ends inside a block, reads of that block wait until the next filling, or until the thread's
`syscw` shows the end of the call. That needs the exclusive lease; range locks [deadlocked](sendfile-deadlock.md). The first version
identified the block by its position, so the check of one call ended the wait of the next call with equal offsets.

Shared files and synchronous descriptors now have the same wait, through a range lock that is released before the next is taken.

**Still open.** The wait ends after 2 s, [which ends the call](design/partial-blocks.md), and at another write or `fsync` on the same mount, which may hold the inode lock that the
next filling needs. Two cases have no fix, because their requests equal those of ordinary calls:

- An uninspected `sendfile` looks like consecutive writes, also in its use of the inode lock. Only a timer could end its block, and
  each unaligned write of about 64 KiB would then delay readers for that time.
- All threads of another PID namespace have the ID 0. The second request of a vector of more than 128 segments then looks like a
  new read at that offset, which needs current bytes. If another thread's read there comes first, refusing all later ones would fail
  each program that reads a changing record twice.

**Test.** `tests/regressions/client/test_read_during_sendfile.py`, and the expected failure `test_long_vector_read_mixes_block.py`.

**Cost.** Reads of the block, and another mount's open, wait for the next filling. An unaligned filling of a shared file
takes three more round trips, and ends the range leases. Not measured.
