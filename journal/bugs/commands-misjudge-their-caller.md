# Queries and commands misjudged their caller

**Found by** a model tester.

| Caller | Symptom | Cause | Fix |
|---|---|---|---|
| A user of an overlay above the mount | Queries showed root's private names, and other users' usage | overlayfs sends its mounter's user ID, and the kernel checks no permission for `system.` attributes | The mount refuses a query or command whose thread has another user ID than the request |
| Root in the user namespace of the mount | `remove-tree` was refused where `rm -r` succeeded | For a reader in the same namespace, the second field of `uid_map` has the parent's IDs | A map that equals the mount's own is read by its first field |

**Tests.** `test_queries_through_overlayfs_have_the_permissions_of_their_caller` and `test_root_of_a_container_removes_a_tree_of_its_user`.

**What remains.** The mount cannot see a thread outside its PID namespace, so it still takes the user ID of such a thread's request from the overlay.
`access/test_overlay_query_from_other_pid_namespace.py` shows that as an expected failure: a user reads a name in root's directory of mode 0700.
