# A restore brought back a checkpoint that was being removed

**Found by** a model tester, in a fix that no release has had.

**Symptom.** A backup was taken during the removal of a checkpoint with read-only directories, and restored after its data was deleted.
The checkpoint returned under its name, without its seal and its data files.

**Cause.** A restore had begun to adjust the files of detached trees, and removes the seal of a checkpoint that loses data. Without the seal, the sweep
checks the user's permissions, so it left the read-only directories and returned them.

**Fix.** A detached checkpoint keeps its seal, which decides what the sweep may remove. If the sweep may leave it, the tree records it as damaged,
and it loses the seal when it returns. Removing the seal of a protected checkpoint at once would have let the sweep delete its intact files.
A file that moves from a detached checkpoint to the quarantine does not inherit the seal.

**Tests.** `removal_of_a_damaged_checkpoint_continues_after_a_restore` and `protected_checkpoint_that_a_restore_has_damaged_returns_without_its_seal`
in `state::tests::checkpoints`.

**Cost.** A new field of `DetachedTree`, at feature version 5.
