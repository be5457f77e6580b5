# `st_blocks` omitted unsaved writes under range leases

**Found by** an independent model tester.

**Symptom.** Another mount had filled the hole in the first half of a file. `st_blocks` covered 4 MiB of its 8 MiB until the save.

**Cause.** The service took the higher of the committed count and the end of the uncommitted writes.

**Fix.** It adds them, up to the size. The result is an upper bound, and is not stored.

Another model tester found the same for unbuffered writes, which the first fix had left out.

**Tests.** `blocks_omit_shared_writes` and `blocks_omit_unbuffered_writes` in `tests/regressions/client`.

**Cost.** While a sparse file is shared, `st_blocks` can count its saved writes twice.

**Cost.** Until the save, `st_blocks` counts overwritten bytes twice, up to the size.
