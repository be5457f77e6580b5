# A checkpoint that a quota had cut short replaced the good one

**Found by** a model tester.

**Symptom.** Open MPI printed `EDQUOT`, and the job exited 0. `commit --keep-last 1` sealed half of the file, and removed the complete checkpoint.

**Cause.** Only a write that failed after it had returned marked its file. One that was refused at once left no trace.

**Fix.** The client also marks the file when a write fails, or is cut short, for lack of quota or space or through a storage error. It uses the existing mark, so it applies at feature version 4.

**Rejected.** A mark at the service's refusal of credit misses the servers' `ENOSPC`. Clearing the mark when later writes cover the range is wrong after a failed `write`,
which leaves the offset, so that the next record covers it.

**Test.** `test_checkpoint_with_a_refused_write_is_refused_until_rewritten`.

**Cost.** A program that repeats the refused write successfully must still rewrite the file before a commit. A refused write sets the modification time, as on ext4.
