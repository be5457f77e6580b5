# `SIGKILL` and `pthread_cancel` did not end a preloaded `pwrite`

**Found by** a model tester.

| Trigger | Cause | Fix |
|---|---|---|
| The buffer is an uncached mapping of the mount, during an outage | The copy of the buffer waited for its page fault in the task that watches for a kill | Unless `pagemap` shows present, private pages, another thread makes the copy |
| A thread that calls only `pwrite` is cancelled | An accepted call contained no cancellation point | It calls `pthread_testcancel` first |

**Tests.** `test_killed_write_from_an_uncached_mapping_ends_during_an_outage` and `test_write_is_a_cancellation_point`.

**Cost.** One read of `pagemap` for each preloaded write, and a change of threads for a buffer in shared memory. Not measured.
