# A lock did not order mapped stores with another mount's writes

**Found by** an independent model tester, without any fault.

| Case in `kernel_cache/` | Symptom | Cause |
|---|---|---|
| `test_unlock_keeps_dirty_page` | A store under a lock replaced the next holder's saved write, in about 9 of 10 rounds | The page stayed dirty after the unlock, until that save made the kernel write it |
| `test_lock_file_keeps_stale_page` | With a separate lock file, a saved store of the cached value was lost in 24 of 30 rounds | A grant dropped only the locked file's pages |

**Fix.** The mount writes and drops the pages of all shared files that it has open for writing after each grant, and before an
unlock, downgrade or close that can end a lock. It does the same for a file before it returns its exclusive lease,
because the next holder may open the file only under its lock. Both cases failed without the fix.

Another tester broke the first version with a store under a shared lock, and with an open beside a local `fallocate`
(`test_lock_misses_mapped_stores`).

**Cost.** Those calls, and another mount's open, wait while the kernel writes the dirty pages one by one (`test_open_waits_for_single_pages`).

**What remains.** The lease is returned without them if a local change of the size takes over 5 s.
