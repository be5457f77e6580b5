# The drain of a returned store ended without three copies

**Found by** a model tester.

**Symptom.** A server had once started with an empty directory, and then with its own. It failed during a later drain, which finished with all of its stripes still coded.

**Cause.** `was_active_at_loss`, which selects a rebuild instead of a conversion, was never cleared.

**Fix.** The start of a drain clears it. Only that transition needs it to be false, so this also corrects the rows that version 4 has stored.

**Attempts.** Clearing it when the server becomes active would have missed those rows.

**Test.** `test_drain_of_a_returned_store_ends_with_three_copies`.

**Cost.** None.
