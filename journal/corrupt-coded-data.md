# Coded data with corrupt fragments outlived `discard-lost-data`

**Found by:** reading the documents, and the simulator.

**Symptom:** An extent with three corrupt or missing fragments blocked drains, and kept the health `unavailable`. Every discarded
extent kept its other fragments, for which `discard_after_three_losses_with_coding` waited in its conversion phase. A drain
dropped those fragments, although reads could still use them.

**Cause:** The command recognized an extent only by its lost holders, and a conversion needed all of an extent's bytes.

**Fix:** The command asks the holders, and records the other damaged extents' versions in their groups' rows. The primary converts
the readable blocks of each discarded extent. It releases the fragments after an attempt in which all holders answer and no block
is readable. This needs feature version 3.

**Rejected:** Discarding by epoch alone would hide later corruption of older data. Releasing at once would lose readable blocks,
and whole extents whose corrupt blocks are at different offsets.

**Test:** `tests/regressions/restore/test_corrupt_coded_data_after_discard.py`, and that scenario.

**Cost:** A row keeps each such version for ever. One command takes 16,384 of them. Each new primary repeats the attempt once.
