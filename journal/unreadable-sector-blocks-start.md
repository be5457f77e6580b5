# One unreadable sector stopped a server from starting

An independent model tester made one sector of a label, journal or snapshot fail with `EIO`. The reader of frames
returned the error of its 1 MiB read, although each frame has a second copy.

After an error, it now reads sector by sector, past the page cache, and takes an unreadable sector for an invalid copy. It
refuses if unreadable sectors may hide both copies of a frame, also of the journal's last one. It overwrites such
sectors only after the whole file has passed, so a temporary error destroys nothing.

Tests: `test_unreadable_sector_blocks_start`, `any_unreadable_metadata_sector_is_repaired` and
`frame_with_two_unreadable_copies_is_refused_without_a_change`. There is no cost without an error.
