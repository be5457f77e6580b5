# A restore did not start a new deletion log

| Case in `tests/regressions/restore/` | Found by | How it showed | Cause |
|---|---|---|---|
| `restore_skips_deletions` | An independent model tester | A server kept deleted files, and `verify` reported unequal copies | With a cursor from the lost log, it skipped to the end of the new one |
| `deletion_follows_restore` | Reading, for the fix of the first | Restored files read as zeros | The backup was restored into a namespace whose files had all been deleted, and lagging servers then applied those deletions |

The log now restarts at the restore's base, which exceeds every earlier cursor. A server with another cursor reads it from its
start, because the check of all stored files ignores restored ones until `release-data`.

The cost: if the members were not emptied, the old entries stay in their databases unused.
