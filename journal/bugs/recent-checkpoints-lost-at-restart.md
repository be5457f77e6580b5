# The status page lost its checkpoints when the members restarted

**Found by** a model tester.

**Symptom.** After restarts of the metadata members, the page said that no checkpoint was committed recently.

**Cause.** The list was only in memory, so it had the commits since the member's last snapshot.

**Fix.** From feature version 5, the last 100 commits are rows. Deriving the list from the seals would have dropped the durations of the
checkpoints that `--keep-last` has removed. A backup does not have the list.

**Test.** `restarted_member_lists_the_last_100_commits`.

**Cost.** A commit scans 100 keys, and writes one more row.
