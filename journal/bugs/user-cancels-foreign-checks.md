# A user could cancel another's check of a checkpoint

**Found by** a model tester.

**Symptom.** Found by reading: 4,096 checks of one user cancelled any older check.

**Cause.** At the limit, the oldest check of all was cancelled.

**Fix.** From feature version 5, the owner with the most checks loses the oldest.

**Test.** `checks_of_one_user_cancel_none_of_another`.

**Cost.** None.
