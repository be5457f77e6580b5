# Deleted files counted as damaged data, and blocked a drain

- **Found by:** an independent model tester. One server could not reach the metadata leader. The health of an empty file
  system became `unavailable`, and another server's drain never finished.
- **Cause:** the server missed the deletions, found its descriptors' fragments gone, and confirmed the damage although its
  question about the file had timed out.
- **Fix:** [followers forward](leader-link-evicts-mount.md) the question and the deletion log. Damage is confirmed only
  after an answer.
- **Test:** `test_deleted_files_block_drain.py` in `tests/regressions`.
- **Cost:** while a primary has no path to the metadata service, its damaged extents count only as lacking fragments.
