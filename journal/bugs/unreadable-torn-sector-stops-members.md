# An unreadable torn sector kept all members from starting

**Found by** a model tester, with a file system that simulates a volatile cache.

**Symptom.** After a power loss, the sector of an unsynced write gave `EIO`. All five members exited at each start, and the message advised
emptying them, which would have destroyed the namespace.

**Cause.** The journal and the commit count tolerated garbage in a sector, but not a read error. Reading showed the same in the pages of
a database's last commit, the shutdown record and the identity record, and in the partial write of the header's copy.

**Fix.** At a start, an unreadable sector reads as zeros, so the existing checksums treat it as torn. Small files are truncated before they are
rewritten, because a partial write would read the sector. A read error of a running member still stops it. The message now advises
emptying only while three other members are current.

**Wrong guess.** The first version accepted any number of unreadable sectors, and relied on the commit count to detect the loss of a synced
commit. The count can be unreadable too, so [read errors erased journals](read-errors-erase-journals.md).

**Tests.** `storage_tests.rs` of `epochfs-raft` makes each such sector unreadable.

**Cost.** An unreadable last commit looks like a torn one if the count is unreadable or outdated too. The member then counts as an old copy.
