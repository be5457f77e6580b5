# The remains of a removed tree escaped their quotas

**Found by** a model tester.

**Symptom.** A user removed a tree with a protected entry, and then its parent. The remains returned in the root directory, and the user wrote 64 MiB there through a descriptor, under a limit of 4 MiB. A purge rule there would also have applied to the whole past.

**Cause.** Without its parent, a tree returned to the root directory, with that directory's quota and without an arrival time.

**Fix.** From feature version 5, a removal records the enclosing quotas. The remains return to the innermost of those directories that still exists, and their purge periods start again.

**Test.** `tree_without_its_parent_returns_under_its_quota_with_a_new_purge_period`.

**Cost.** None.
