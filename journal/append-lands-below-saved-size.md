# A delayed append lands below another mount's saved size (open)

**Found by** an independent model tester.

**Symptom.** While an append is on its way, another mount extends the file with `fallocate` or with a write to a later stripe, and reads
zeros at the old end. The record then appears there. If it reaches that write, it lacks the bytes that the write has stored.

**Cause.** The append takes effect with its first piece, whose primary knows only its own group's writes. The result is that of an append
before the other call, but the read in between has not seen it.

| Option | Outcome |
|---|---|
| Start a new generation | [Tried for `ftruncate`](append-beside-growth.md), and undone. Its truncation would delete concurrent writes beyond the size of an `fallocate`, and it is too slow for each sparse write. The mount applies an uninspected `ftruncate` like `fallocate` |
| Query the size again after the first piece | Not built. Readers may have seen the piece by then, so it cannot move |
| Confirm an invalidation only after the running append | Not built. It does not order an unsaved write or the zeros of `FALLOC_FL_ZERO_RANGE`, and the append can wait for the saver's range lock |
| Raise the end offset in the group of the old end, before each call that extends the file beyond that group | Would fix it. It needs a new replicated record, and a size query for each such write. Not built, for lack of time |

**Test.** `tests/regressions/client/test_append_lands_below_saved_size.py`, two expected failures.
