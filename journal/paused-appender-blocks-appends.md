# A paused mount blocked other mounts' appends

**Found by** an independent model tester.

**Symptom.** Two mounts appended lines to one log. While one was paused, the other's `write` waited for the whole pause.

**Cause.** Each append to a shared file held a lock in the metadata service, which only an eviction takes away.

**Fix.** An append's write is now [conditional](append-overwrites-saved-write.md), so a paused client's write cannot replace
later ones. An append of one piece therefore takes no lock. After it has its offset, it only checks that no other client has
the lock. If the offset lies inside a longer append, that one either still has the lock, or has written the following bytes.

**Still open.** An append that crosses a multiple of 4 MiB takes the lock, and so does one that has lost 16 races. A pause at
that moment blocks the file's appends until the mount resumes or is evicted. A timeout would let another record start inside
the unfinished one, whose first piece is already visible. Reserving the whole range with the first piece would let others
continue after it. But readers would then see zeros in the range, and an eviction would leave them below saved records for good.

**Tests.** `tests/regressions/client/test_paused_appender_blocks_appends.py`, and
`conditional_writes::append_without_the_lock_does_not_start_inside_a_longer_one`.

**Cost.** One query replaces two commits of the metadata service. Each lost race costs two round trips. Not measured.
