# `locate` described a file of another cluster

- **Found by:** an independent model tester. With `EPOCHFS_CONFIG` of one cluster, `locate` of a path in another cluster's
  mount described the first cluster's file of that name.
- **Cause:** the mount translated the path, and the other configuration chose the cluster.
- **Fix:** the command compares the two cluster IDs, and refuses. It cannot compare them if the user may not read the
  mount's file.
- **Test:** `tests/regressions/servers/test_locate_uses_other_cluster.py`.
- **Cost:** none.
