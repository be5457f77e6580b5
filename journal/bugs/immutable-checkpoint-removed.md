# A checkpoint that root had made immutable was removed

**Found by** a model tester.

**Symptom.** `chattr -R +i` of a committed checkpoint succeeded, and the owner's `--keep-last` or `remove-tree` removed it.

**Cause.** A seal is shown as the flag, so both the mount and the service took the call for a repetition, and stored nothing.

**Fix.** From feature version 5 the flag is stored under a seal, and the seal counts its flagged inodes, so that a removal needs no scan. Before `upgrade finish`, a new leader refuses the call.

**Test.** `immutable_entry_keeps_its_checkpoint_also_after_a_restore` and `test_checkpoints_with_an_immutable_entry_or_a_mount_point_stay`.

**Cost.** A flag that the previous release has ignored must be set again.
