# One read error at a start destroyed a member's last commit

**Found by** a model tester, in the [fix for unreadable torn sectors](unreadable-torn-sector-stops-members.md).

**Symptom.** One sector of `raft-log` gave `EIO` during one start. That start failed, and so did every later one on the healthy disk:
"raft-log has 127 intact commits of 128". With three such members, only a restore was left.

**Cause.** The backend gave redb zeros for the sector. redb took its last commit for torn, and durably returned to the previous one while
it opened the file. The checks of the commit count ran afterwards. `raft-state` and the restoration of a header had the same order.

**Fix.** The writes of the recovery stay in memory, in their order, and reach the file only after the checks of the log or the state have
passed. After a read error in the database, an intact journal record beyond a missing commit also fails the start, because the count
can be outdated.

**Rejected.** A trial opening before the real one would read every page twice, and miss an error that begins in between.

**Test.** `start_with_a_read_error_keeps_the_last_commit_or_changes_nothing` makes each used page unreadable in turn.

**Cost.** Each start searches the whole journal of 1 MiB for later records. [One limit](read-errors-erase-journals.md) remains.
