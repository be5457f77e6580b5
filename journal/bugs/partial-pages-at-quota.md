# At a quota's limit, calls on a partly stored page get `EDQUOT` (open)

**Found by** a model tester. Both cases need a sparse file whose stored or allocated bytes end inside a page.

| Call | Symptom | Cause, from the code | Fix, not tried |
|---|---|---|---|
| A store into a written header of 100 bytes, or into an unaligned range of `FALLOC_FL_ZERO_RANGE` | `msync` gets `EDQUOT`, and the store is lost. Release 0.4.0 does the same | The kernel writes the whole page, and the client asks for credit for the hole in it. The mount does not round a zeroed range | After a refusal of a page write, omit the holes whose bytes are still zero |
| `fallocate` of those stored bytes | `EDQUOT`. This is a regression of [the rounding to pages](allocated-writes-at-quota.md) | The rest of the page does not fit | After a refusal, repeat with the exact range |

The second fix needs the first. Without it, `fallocate` would succeed, and stores into its range would be lost.

**Tests.** `commands/test_stored_bytes_at_limit.py`, as expected failures.
