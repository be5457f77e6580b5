# An evicted mount that is stopped or cut off keeps the old size

**Found by** the model developer of [the page guard](save-confirmation.md). It is still open.

**Symptom.** After another mount has saved an append, `sendfile` at the old end returns 0.

**Cause.** The kernel ends the call at its own size, without a request.

**Failed attempt.** The only notification that makes the kernel ask is one that raises the size. A prototype sent the size 2^62 through the guard's
descriptor while the mount was stopped. `sendfile` then waited, as it should. But the guard cannot tell an eviction from a pause or an outage of the
metadata service. When the mount resumed without an eviction, a waiting append left its descriptor at the offset 4,611,686,018,427,387,906 in a file of
8,193 bytes. The kernel computes that offset before its request, so no reply corrects it. That would be a wrong answer after each outage of 20 s.

Raising only the sizes of files without a writer avoids the appends. It was not built: after each such outage, every reader would depend on the
lowering of the size, which [can return zeros](sendfile-zeros-beside-truncation.md).

**Test.** `stopped_mount_keeps_old_size`, an expected failure.
