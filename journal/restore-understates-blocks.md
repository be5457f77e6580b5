# A restored file had too few blocks, and `tar --sparse` archived zeros

**Found by** an independent model tester.

**Symptom.** A file's holes were written after the backup. After the restore, `read` returned the data, but `st_blocks` was 0.

**Cause.** The restore kept the backup's `allocated_bytes`, although the storage servers have the later writes.

**Fix.** The leader sets it to the size before it proposes a part, so members of all releases apply the same values. A file of which
no server has anything still gets 0.

**Test.** The regression case `restore_understates_blocks`.

**Cost.** A restored sparse file with any data counts with its whole size in `du`, and `tar --sparse` archives its holes as data.
