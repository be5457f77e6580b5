# `st_blocks` was 0 for a file full of data

**Found by** an independent model tester.

**Symptom.** A program saved a file's size, wrote 8 MiB, and its mount died. Afterwards `read` returned the data, `st_blocks`
was 0, and `tar --sparse` archived zeros.

**Cause.** The count of allocated bytes grew only with a commit. The trim after an eviction keeps the writes below the saved size.

**Fix.** From feature version 3, the whole file counts as allocated after the eviction of a writer, and again at its trim or
size recovery, because other writers can have raised the size by then. Earlier versions keep the old rule, so that members of
different releases apply the log alike.

**Test.** `tests/regressions/eviction/test_blocks_after_eviction.py`.

**Cost.** `du` overstates a sparse file whose writer was evicted.
