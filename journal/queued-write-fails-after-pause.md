# An uninspected write that was queued during a pause got `EINTR`

**Found by** an independent model tester, as a regression of [the late announcement](rwf-append-after-faults.md).

**Symptom.** After a pause of 12 s, a `pwrite` into a hole that nobody else wrote failed with `EINTR`.

**Cause.** The other mount's extending write measured its timeout on its own clock, so the pause used it up. The resumed mount then recorded that
write as late after 0.5 s, even if its kernel had the size by then, and refused each possible append below it.

**Fix.** The writer announces the late write after 3 s, and the watching mount measures the other 7 s itself. It records nothing if its kernel gets the size in that time.

**Test.** `disjoint_write_survives_pause`, whose delayed form fails without the fix.

**Cost.** After a pause, the other mount's write can wait 7 s instead of 0.5 s. It waits 3 s instead of 10 s for a mount that does not watch the size.

**What remains.** A write is still refused if a running mount cannot update its kernel for 7 s, because it can be an append.
