# A deleted, closed file kept its quota

**Found by** a model tester.

**Symptom.** A write after `rm` got `EDQUOT` for a second, or until the eviction of a failed mount that had read small files in the same directory.

**Cause.** A retention lease keeps every file that leaves its directory, and each stored inode counted.

**Fix.** From feature version 5, an inode without a name and a handle has the flag `is_uncharged`. It keeps its quota's ID, and counts again if it is opened.
Waiting for the lease instead would have blocked writers until the eviction.

**Tests.** `retained_file_counts_only_while_it_has_a_handle`, and `commands/test_quota_accounting.py`.

**Cost.** A deleted file of up to one block does not count while it is open without a handle.
