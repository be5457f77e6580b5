# A killed `msync` discarded other processes' stores

**Found by** an independent model tester, as one `EIO` in about 200 mapped checkpoints with killed ranks.

**Symptom.** After a job was killed, the `msync` of its next run gave `EINTR` or `EIO`, and stores were missing.

**Cause.** A write of dirty pages names the thread that has started the writeback. The mount withdrew it when that thread was
killed, and counted it as lost. The range lock around such writes made that frequent, because it adds a wait before the write.

**Fix.** A write of pages is never withdrawn.

**Test.** The regression case `killed_msync_discards_stores`. It shows the bug only with the range lock, so the cause of the
tester's single error, from before that lock, is inferred.

**Cost.** A process that is killed in `msync` ends only when the storage servers answer.
