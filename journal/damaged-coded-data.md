# Damaged coded data outlives `discard-lost-data`

The documents stated it. An extent with too few fragments keeps the health `unavailable`, and blocks the drains of its other
holders, until its file is deleted or overwritten. Reads give `EIO`, and no further data is lost.

This is not fixed, and I built no attempt. The command's record makes every older extent of a group unreadable. Three lost
holders damage extents in most groups, so that record would also take away the intact files there. A fix needs a new kind of
extent, which frees the fragments like a tombstone and reads as `EIO`, in the store, the log and the backfill.

Merely dropping such a descriptor from the live ones is smaller, and was rejected: `locate --damaged` lists only live ones, so
the file would give `EIO` while the health is `ok` and no command names it.

`tests/regressions/restore/test_damaged_coded_data_after_discard.py` shows it, as an expected failure.
