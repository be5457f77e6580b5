# The move of a directory with a hard link took a file out of its quota

**Found by** a model tester.

**Symptom.** After `cp -al run snapshot; mv snapshot /archive`, `used_bytes` was 0, and the file grew without a limit. A first `quota set` on a tree with another name took it too.

**Cause.** A recount gave each file the quota of the directory that it visited last. A rename of the outside name did the same.

**Fix.** From feature version 5, one function selects the quota from all names: the present one while a name is under it, or one within that, or else any.
An inode records 64 directories. If names are missing it keeps its quota, because 65 links would otherwise repeat the escape.
A directory whose first 1,024 entries include a file that keeps a name under an unrelated quota gets `EXDEV`, because only one of the two could count it.

**Failed attempt.** Permitting a new link beside any existing name also permitted links outside all quotas, which an existing test refuses.

**Tests.** `file_counts_while_it_has_a_name_under_its_quota`, `name_that_the_inode_does_not_record_keeps_its_quota`, the model `counters_equal_the_sums_over_the_trees`,
and `commands/test_quota_accounting.py`.

**Cost.** A file with unrecorded names still counts in a tree that all its names have left. Files that version 4 has taken out of their quota are not searched for.
