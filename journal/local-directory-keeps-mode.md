# `local up` left an existing directory open to all users

- **Found by:** an independent model tester. In a directory from `mkdir`, another user could read and create files in the
  mounts.
- **Cause:** the mode 0700 was only passed to the call that creates the directory.
- **Fix:** `local up` sets the mode when it creates a cluster.
- **Test:** `tests/regressions/access/test_local_directory_keeps_mode.py`.
- **Cost:** none.
