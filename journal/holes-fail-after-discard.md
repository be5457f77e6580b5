# Holes give `EIO` after `discard-lost-data` (open)

**Found by** reading the documents. `tests/regressions/restore/test_holes_fail_after_discard.py` shows it, as an expected failure.

**No fix is possible with what the system stores.** Take two histories of a sparse file. In both, a client saves one block in
stripe 0. In the first it then overwrites that block, and in the second it writes a block of stripe 1. All copies of the group
of stripe 1 are lost. Reclamation leaves the other group one extent in both histories, and the metadata service has the same size,
times and number of written bytes. Stripe 1 must read as zeros in the first, and must not in the second.

| Rejected | Why |
|---|---|
| Exempt the files that were never written | It would pass the case, and help no file that has any data |
| Exempt the files that were created after the lost versions | Nothing records the highest data ID at a configuration change |
| Record each file's written stripes in the metadata service | It is a new index of unbounded size, which each size commit would have to update |
