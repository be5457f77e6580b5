# `local up` made a shared directory private

- **Found by:** an independent model tester. The fix of [local-directory-keeps-mode.md](local-directory-keeps-mode.md)
  changed a directory like `/tmp` from mode 1777 to 0700.
- **Cause:** it set the mode of any existing directory.
- **Fix:** `local up` refuses a directory that is not empty and that other users may write to.
- **Test:** `tests/regressions/access/test_local_up_closes_shared_directory.py`.
- **Cost:** none.
