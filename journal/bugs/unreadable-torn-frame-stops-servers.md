# An unreadable torn frame kept storage servers from starting

**Found by** a model tester.

**Symptom.** After a power loss on drives whose torn sectors give `EIO`, all three servers of a group exited at each start with "cannot
read journal-N". No synced byte was damaged.

**Cause.** Both copies of a frame are in one write. The reader could not tell a torn last frame from a synced one, and refused both.
A torn `watermark` or roster had the same mistake: its read or its partial overwriting failed the directory.

**Fix.** After each sync of the journal, the store writes its position to the file `synced-position`, without a sync. An unreadable end of
the last journal file is erased, unless that file shows that it was synced. An unreadable roster is ignored beside a valid one. The write
of a roster or a watermark truncates an unreadable file.

**Rejected.** Dropping every unreadable last frame would let temporary read errors [erase saved commits](read-errors-erase-journals.md).
The position in the map service lags by a heartbeat, and is unavailable while that service waits for a restore.

**Tests.** `unreadable_frame_that_a_power_loss_has_torn_is_dropped` and `unreadable_torn_watermark_or_roster_fails_no_directory`.
`frame_with_two_unreadable_copies_is_refused_without_a_change` still covers every synced frame.

**Cost.** One buffered write of 12 bytes per frame and mirror, and one more open file. After a power loss the position can be outdated, so
read errors in both copies of the last synced frame then pass as a torn write.

**Wrong guess.** The first version erased up to 64 unreadable sectors. A model tester lost 20 to 37 synced frames to temporary read errors that way, after a power
loss and after a start of release 0.4.0, which both leave the position outdated. Sectors with room for a second frame are now refused.

**Open.** A torn frame of over two sectors with an unreadable header therefore still stops the server: `long_unreadable_torn_frame_is_dropped`. `frame_with_more_than_64_unreadable_sectors_is_dropped` shows that as an expected failure.
