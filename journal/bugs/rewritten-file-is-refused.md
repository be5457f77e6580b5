# A file that was rewritten after its node's failure was still refused

**Found by** a model tester.

**Symptom.** `checkpoint commit` refused a file after the `O_TRUNC` that its error advises.

**Cause.** Two. The client completed the truncation of an empty file by itself, so the service kept the mark. And if the job restarted before the eviction, the truncation was applied first, and the eviction marked the rewritten file.

**Fix.** A truncation to 0 always reaches the service. Before it proposes one, the leader waits until each other writer has answered or has been evicted, in the round that `chmod` already uses.

**Rejected.** Exempting the handles that are older than the truncation would also exempt a live writer that continues without a lease and dies later. The service does not see those writes.

**Test.** `test_files_of_a_failed_node_are_committed_once_rewritten`.

**Cost.** `O_TRUNC` of an existing empty file takes a commit. A truncation to 0 beside other writers takes one more round of notifications, which concurrent ones share.
