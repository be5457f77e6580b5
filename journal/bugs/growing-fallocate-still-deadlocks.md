# A growing `fallocate` still rarely deadlocks with a held read (open)

**Found by** a run of the whole test suite.

**Symptom.** `kernel_cache/test_growing_fallocate_waits_for_held_read.py` timed out in 2 of 90 runs, and in 2 of 150 with release 0.4.0.
Both had 30 concurrent clusters on 32 cores. The stacks of two hung runs show:

| Call | Waits |
|---|---|
| `fallocate` on mount 0 | After its reply, in `truncate_inode_pages_range`, for the lock of a partial page |
| `sendfile` on mount 0 | For the reply to a page read, or for that page |
| `ftruncate` on mount 1 | For the reply to its request |

**Cause.** Unknown. It is the cycle that [counting a growth as a hole punch](../design/pages-under-leases.md) breaks. `decide_read` serves
a read beside a punch only under a lease that is not being dropped, and only after an ignored lowering, so its earlier returns are suspects.
The model kernel does not clear pages after a growth. Adding that should let the simulator find the state.

**Failed attempt.** The reservation of the last page runs before the change is registered. With it inside the change, the case still hung.

**Test.** That case, as an expected failure. It therefore no longer guards the earlier fix.
