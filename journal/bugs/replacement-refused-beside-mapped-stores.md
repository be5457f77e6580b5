# `mount --replace` was refused beside continuous mapped stores

**Found by** a model tester. It was a regression of the [fix for stalled writers](replacement-stalls-writer.md).

**Symptom.** A job kept storing to a mapping of 64 MiB, on disks of 32 MiB/s. The command was refused after 30 s.

**Cause.** The preparation dropped the pages in each of its rounds, and ended only with a round that saved everything within a quarter of the
pause. The gate holds no stores, so each drop refilled the write buffer.

**Fix.** An attempt's preparation drops the pages once. The pause drops the later ones, while it holds the demands for their lease.

Holding page reads like writes was not tried: an invalidation would wait for their locked pages.

**Test.** `test_replacement_beside_continuous_stores`.

**Cost.** None.
