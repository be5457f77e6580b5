# A copy of a new map member's directory passed as the original

**Found by** CI, in one run of `test_three_outdated_servers_start_first`.

**Symptom.** `server continue-without` did not refuse members on old copies of their directories.

**Cause.** A member wrote `raft-identity` only up to 0.5 s after it had first reached a leader, and a directory without that
file counts as an original. In 24 runs on a busy machine, the test took its copies 0.17 to 0.98 s after the file was written.
CI kept no logs, so this cause is inferred: 18 repeats of the case passed.

**Fix.** A member records the identity when it opens a log that has none, before it takes part in the service.

**Test.** `copy_of_a_new_directory_does_not_pass_as_the_original`.

**Wrong guess.** A new leader's map looks empty until its log is applied, and an empty map needs no confirmation. 32 restarts
did not show that, because the leadership is checked right afterwards. The check now comes first, which closes the remaining gap.

**Cost.** Two more synchronous writes at a member's first start.
