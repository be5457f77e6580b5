# Users removed what `rm -r` could not

**Found by** a model tester.

**Symptom.** `remove-tree` dropped root's mount inside the user's tree. And a commit sealed another user's directory that had only the caller's files, which `remove-tree` then removed.

**Cause.** Only the tree's root was checked for a mount, and only by the command. The commit exempted the caller's entries in any directory.

**Fix.** The mount reads the caller's `mountinfo`, resolves each mount point in this file system, and refuses the query and the command. `--keep-last` removes nothing while a checkpoint has a mount point.
The exemption needs the caller to own the directory too.

**Test.** `test_checkpoints_with_an_immutable_entry_or_a_mount_point_stay` and `own_file_in_a_directory_that_the_user_cannot_empty_is_refused`.

**Cost.** Each of these commands reads `mountinfo`, and makes a request for each nested mount.
