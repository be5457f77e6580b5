# An append overwrote another mount's saved write

**Found by** an independent model tester.

**Symptom.** One mount extended a file with `lseek(SEEK_END)` and `write`, and another appended with `O_APPEND`. Appended
bytes replaced 122 to 151 of 1,000 saved records.

**Cause.** An append asked for the size, and then sent a plain write at that offset. The append lock excludes only other appends.

**Fix.** From feature version 3, the primary checks each piece of an append under the lock under which it orders writes.

- The first piece is refused if the group has a shared write beyond its offset. The refusal has that write's end, and the
  client tries again there. A new size query would take longer than the other mount's next write.
- A later piece can be in another group. The append has taken effect by then, so a write that has overtaken the piece is the
  later one. The primary names the stored range, and the client writes the bytes around it. An incomplete primary first copies
  the extents of the range.
- The primary remembers a refusal, so that a delayed copy of the request cannot succeed after a hole punch.

A write in another group that lies wholly beyond the append does not move it. The append then precedes that write.

**Tests.** `tests/regressions/client/test_append_overwrites_saved_write.py`, and `conditional_writes` in the client library's
tests, which forces each race with a range lock.

**Cost.** One more round trip for each write that overtakes an append. Not measured.
