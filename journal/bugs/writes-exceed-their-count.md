# Writes stored more than they reported

**Found by** model testers; the third row by reading.

| Call | Symptom | Cause | Fix |
|---|---|---|---|
| An unaligned `write` that reaches a quota | It stored up to 64 KiB beyond its count | A request also writes the rest of its last block, and the next one replied with only its error | A request counts the bytes that have taken effect, and keeps the error for the write of the rest |
| The preloaded `pwrite` | -1 after 8 MiB were written | The library dropped the count of the earlier parts | It returns the count, and the mount keeps the error |
| An unbuffered write over several stripes in a full pool | `ENOSPC` after its first stripes were written | The client library had no partial result | `File::write_until_full` returns the start of the refused piece |

**Tests.** `test_unaligned_write_ends_at_its_count` and `test_write_whose_later_part_fails_returns_its_count`.

**What remains.** The pieces of an unbuffered overwrite are sent at once. If a full server refuses one, later ones can still take effect.
Sending them in sequence would cost each such write a round trip per stripe.
