# A mount's mappings returned old bytes after it was stopped

**Found by** an independent model tester.

**Symptom.** After `SIGTERM` of a mount with 512 MiB of mapped pages, a mapping returned an old byte for 0.1 s after another
mount's save. After `umount -f`, it does so without a limit.

**Cause.** The session ended first, so saves no longer waited. The page guard dropped the pages only at the exit.

**Fix.** The mount fails further reads of pages, and has the kernel write and drop all of them, before it ends its session.

**Test.** `tests/regressions/eviction/test_ended_mount_serves_old_pages.py`.

`umount -f` has [its own fix](forced-unmount-keeps-pages.md).

**Cost.** The shutdown waits for the drop, and for the cluster if there are dirty pages. A second signal ends it.
