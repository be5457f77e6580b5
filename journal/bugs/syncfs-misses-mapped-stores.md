# `syncfs` missed stores to a mapping

**Found by** a model tester. It was filed as a limit of the kernel.

**Symptom.** `syncfs` returned 0, the mount was killed, and the stores were gone.

**Cause.** For FUSE, the kernel starts an optional writeback, and skips it while the connection has too many background requests. The mount then
saved only what it had received.

**Wrong guess.** A mapping of 32 MiB, and 200 small ones, lost nothing on an idle mount, because the kernel does wait for the writes that it has
started. The case needs the congestion threshold.

**Fix.** The handler first has the kernel write and drop the pages of each file that can have dirty ones.

**What remains.** A mount without root or a loop device gets no request.

**Test.** `test_syncfs_saves_mapped_stores`.

**Cost.** After `sync`, a writable mapping reads its pages again.
