# Saves of a shared file waited for a dead mount (partly open)

**Found by** a model tester, on 67 machines.

**Symptom.** One client machine lost power during a shared checkpoint. The other ranks needed 66 s instead of 9 s, which is the session timeout.

**Cause.** The first save of a file notified every mount that had it open, and waited for it. That was meant for cached pages, which have had leases since
feature version 4. A save that extends the file also waits for each mount, whose kernel has the old size.

**Fix.** The leader records the size that each open returns, and a save within it skips that mount. The mount that had the file first gets one notification when it
becomes shared, for which nobody waits. A checkpoint whose size is set first thus needs one notification instead of one for each mount.

**Failed attempt.** The first version recorded the size when the open was applied. An open that waits for the creator's lease returns a later size, because the creator
commits it with that lease. The size is now recorded again in that apply.

**Still open.** A save that extends the file waits until the eviction, and so does the first one after a leader change. [The design](../design/dead-clients.md#saves-beside-a-dead-mount)
says why a mount that only writes is not exempt. The checkpoint above did not set its size, so its `close` still waits.

**Tests.** `test_saves_within_the_size_do_not_wait_for_a_paused_mount` in `tests/regressions/overload/test_paused_mounts.py`, and the scenario
`saves_within_the_size_beside_a_paused_client`, which fails without `OpenedSize`. The same file has an expected failure for the extension.

**Cost.** One more notification for each file that becomes shared with a writer, which two tests of exact counts now check separately. The leader keeps its entry for a mount from the open on, and not from the first save. It needs feature version 5.
