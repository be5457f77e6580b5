# The page guard finished after the eviction

**Found by** CI, in `test_stopped_mount_drops_the_pages_after_a_dirty_one`, which then failed in 2 of 10 runs.

**Symptom.** A stopped mount's mapping returned old bytes after another mount's save.

**Cause.** The guard started at the end of the lease, and needs about 0.3 s to pass a dirty page. With a session timeout of up to
20 s, or `client evict`, the session ends together with the lease.

**Fix.** The guard also drops the pages 1 s before the lease ends. A guard that needs longer can still be late in those cases.

**Cost.** A mount whose lease comes within 1 s of its end loses its cached pages.

[A later fix](page-guard-limits.md) covers more pages.
