# `upgrade finish` accepted metadata members that had diverged

**Found by** a model tester.

**Symptom.** Followers returned to `c66a8388` while files were open, and a user removed a directory with a quota. They were upgraded again, and
`upgrade finish` succeeded. At the next leader change, 50 of 100 saved files were gone.

**Cause.** [That release's bug](members-diverge-at-quota-removal.md) leaves different rows, and only tests compared the members. Their comparison needed an idle service.

**Fix.** `upgrade finish` compares digests of the rows, and is refused with the names of the members that differ from the leader.
`CaptureState` makes each member open a view when it has applied a given number of log entries. The command doubles its margin until no member has
passed that number, and drops the margin if the log stops. Only then does `GetStateDigest` read the views, so a missed attempt reads nothing.
A marker in the log would need no attempts, but feature version 4 has no such entry.

**Limits.** A member that is down is not compared until the command is repeated, which its output asks for. The command detects, and the operator repairs.
A leader change before that still exposes the other state.

**Test.** `upgrade/test_upgrade_finish_compares_members.py`, beside a load and with a member down. `upgrade/test_stopped_cluster.py` shows that the
rows of all earlier releases pass.

**Cost.** The command reads all rows on every member, and each holds its journal (up to 256 MiB) in memory a second time. The open view keeps freed pages
from being reused, so a member ends a long digest when its file system is almost full. The time for a large namespace was not measured.
