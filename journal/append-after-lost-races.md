# An append that had lost many races landed below a sparse write

**Found by** the model developer of [the append token](append-lands-below-saved-size.md); it was a known issue.

**Symptom.** Another client wrote sequentially, and once far beyond the end. The record followed a later sequential write, below the sparse one.

**Cause.** After 16 lost races under the append lock, the append took its offset from the refusal, which knows only one stripe.

**Fix.** It always queries the size after a plain write. To finish beside a sequential writer, it first locks the range at the end of the
file on the storage servers. The lock gives only progress: if it expires, the append loses again and repeats.

**Test.** `append_follows_a_sparse_write_after_many_lost_races`. `appends_finish_beside_a_sequential_writer` checks the progress.

**Cost.** Other clients' reads and writes of up to 4 MiB wait for such an append, for up to 10 s if it is paused. The lock does not stop
the appender's own client, so a library append waits while that client's plain writes win each race.
