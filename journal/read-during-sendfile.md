# A read during a `sendfile` saw a part of a block

**Found by** a model tester; it was a documented limit. It applied to `copy_file_range` too, once the kernel did the copying.

**Symptom.** While `sendfile` overwrote a file at an unaligned offset, reads returned blocks with the new bytes up to the end of
a filling of the kernel's pipe, and the old bytes after it.

**Cause.** Each filling is a separate write, and the kernel releases the inode lock between them.

**Fix.** After a full filling that ends inside a block, reads of that block wait until the next filling, or until the thread's
`syscw` shows the end of the call. That needs the exclusive lease; range locks [deadlocked](sendfile-deadlock.md). The first version
identified the block by its position, so the check of one call ended the wait of the next call with equal offsets.

**Still open.** There is no wait if the file is open on another mount. The wait ends after 2 s, and at another write or `fsync` on the same mount, which may hold the inode lock that the
next filling needs. There is none for synchronous descriptors, whose save waits for other mounts' page reads, or for callers
that the mount cannot inspect. A read of more than 128 segments from another PID namespace can still see two versions of a block,
because all such threads have the ID 0.

**Test.** `tests/regressions/client/test_read_during_sendfile.py`.

**Cost.** Reads of the block, and another mount's open, wait for the next filling. Not measured.
