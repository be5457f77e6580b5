# A restore returned the deleted files of a detached tree as zeros

**Found by** a model tester.

**Symptom.** A backup ran during the sweep of a tree with immutable files, which were deleted later. The restored sweep returned them, with only zeros.

**Cause.** `ListFiles` skips detached trees, so the restore did not check their data.

**Fix.** From feature version 5, a restore lists and adjusts them. It checks all of their files, because one can become protected through another
name later. Finishing the sweeps first would have needed no new version, but would delay the restore by the time of the largest removal.

**Test.** `restore_lists_and_adjusts_the_files_that_a_detached_tree_would_return`.

**Cost.** The restore's report also names the files that were about to be removed.
