# Read errors at a start made members erase their journals

**Found by** a model tester, in the [fix for unreadable torn sectors](unreadable-torn-sector-stops-members.md). No release has the bug.

**Symptom.** Reads of `raft-log.journal` and `raft-log.commit-count` gave `EIO` on all members during one start. The members started
without an error, and none of 100 confirmed directories existed.

**Cause.** Any number of unreadable sectors read as zeros. The count then expected no commit, and the start overwrote the intact records.

**Fix.** After a read error in either file, the start fails before it changes them, unless all of these hold:

- The journal's unreadable sectors are within the 36 KiB after its last valid record, where a torn append would be.
- No intact record has a later commit number.
- If the count is unreadable, at most one sector of the journal is. One power loss can tear both, because the count is not synced.

**Tests.** `tests/regressions/disks/test_read_error_erases_journal.py`, and
`journal_accepts_only_the_unreadable_sectors_of_a_torn_last_record` in `epochfs-raft`.

**Cost.** A member does not start if a power loss leaves its count and several sectors of a record unreadable, or sectors of the
erasure of its journal during a start. Read errors that affect only the last records still pass as a torn write if the count does not
reveal them, and so do those of the database's last commit. `journal_does_not_drop_a_synced_record_beside_an_unreadable_count` shows
that as an expected failure. The first fix stays, because one power loss could stop all members for good without it.

## No fix for the last record is possible with one sync per commit

Take two histories of a member. In the first, the power fails during the sync of commit N, and every sector with an unsynced write is
unreadable from then on. In the second, that sync ends, the member acknowledges N and stops, and the same sectors give read errors at
its next start. Whatever the member has written about N before its acknowledgement is in those sectors, and what it writes afterwards a
power loss can undo. The start therefore reads the same bytes and errors in both histories. It must succeed in the first, which can
happen to all members at once, and so it drops N in the second too.

| Rejected | Why |
|---|---|
| Sync the count before the acknowledgement, in two alternating sectors | It tells the histories apart, but adds a second, serial sync to each change of the namespace. The loss needs the same errors on three members at once, and the failure model tolerates two |
| Keep the count in a file's name or length, which no torn sector hides | It changes metadata of the file system at each commit, and a power loss still leaves it outdated |
| Refuse each such start | One power loss could stop all members for good |

A member that drops a commit in this way counts as one with an old disk, so the others supply it. The guarantees name the assumption.
