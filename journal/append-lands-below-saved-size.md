# A delayed append landed below another mount's saved size

**Found by** an independent model tester.

**Symptom.** While an append was on its way, another mount extended the file with `fallocate` or with a write to a later stripe, and read
zeros at the old end. The record then appeared there. If it reached that write, it lacked the bytes that the write had stored.

**Cause.** The append takes effect with its first piece, whose primary knew only its own group's writes. The result is that of an append
before the other call, but the read in between had not seen it.

**Fix.** The late append is wrong only if another call has used its range, and each such call passes through that primary: a write or a
hole punch directly, and a read with its confirmation.

- The primary remembers, for each file, the highest offset up to which such a call has taken the file to extend.
- An append below that offset invalidates the group's *append token*, and is refused. The client asks for the size again, and sends the new token.
- The primary never compares the two sizes again, so a size that a truncation or a lost write has outdated blocks nothing.
- The table is only in memory. A new configuration, or more than 1,024 files in a group, also invalidates the token.

| Rejected | Reason |
|---|---|
| Start a new generation | [Tried for `ftruncate`](append-beside-growth.md), and undone. It is also too slow for each sparse write |
| Query the size again after the first piece | Readers may have seen the piece by then, so it cannot move |
| A replicated record in the group of the old end | It costs a size query for each sparse write, and needs space. An append can still start between the record and the write |
| Lock the range during each append | A paused appender would block readers and other appenders |

**What remains**
- An append of several pieces becomes visible piece by piece. [Range locks](write-into-later-stripe-of-append.md) order it with a write into its later stripes.
- [A later fix](append-after-lost-races.md) covers an append that has lost many races.

**Tests.** `tests/regressions/client/test_append_lands_below_saved_size.py`. The scenario `appends_beside_size_changes` checks that
random calls of three clients are linearizable. It fails in 12 of 12 seeds without the token.

**Cost.** No message for reads and plain writes. An append is sent twice if its client lacks the group's token. Not measured.
