# After a fault, an uninspected `RWF_APPEND` landed in a hole or after one

**Found by** the model developer of [the size watch](rwf-append-at-stale-size.md); it was a known issue.

**Symptom.** The record filled the hole before another mount's unsaved write, or followed zeros in the place of a lost write.

| Fault | Why the kernel's size was wrong | Fix |
|---|---|---|
| A pause, or an outage of the metadata service | The other write returned unannounced after 10 s | It then waits until the watching *mounts* have its end. That needs no kernel, so it cannot deadlock. They refuse a possible append below that end |
| A change of the leader | The new leader told an opener that nobody watches the size | The watch is a replicated lock |
| A change of the epoch | A growth with an older epoch was dropped as possibly lost | The watcher queries the size before it confirms such a growth |
| A power loss | The size included a lost write | A write at such a size [checks its predecessor](lost-writes.md) like an append. After a loss, the mount lowers the size and replies with `EINTR` |

| Rejected | Reason |
|---|---|
| Query the size at the first write after each fault | A plain write of a checkpoint would get `EINTR` whenever another rank was extending the file |
| Ask the leader for late writes before each possible append | It adds a round trip to each sequential write |

**Regression.** A plain write that was queued during the pause [got `EINTR`](queued-write-fails-after-pause.md).

**What remains.** Only `O_APPEND` is ordered with a *concurrent* truncation, growth or write to a later range. For `RWF_APPEND`, the
same request can be a `pwrite`, which must succeed at its offset. An open also still returns after 10 s if a writer has not confirmed the watch.

**Test.** `tests/regressions/io_uring/test_rwf_append_after_faults.py`.

**Cost.** While a size is watched, other mounts' extending writes wait for the metadata service, and for a paused watcher until its
eviction, instead of 10 s each. Starting to watch a shared file takes a commit instead of a query. Not measured.
