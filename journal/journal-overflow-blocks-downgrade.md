# A journal overflow locked out the previous release for good

**Found by:** a model reviewer.

**Symptom:** If a server's first directory was full once before `upgrade finish`, the previous release refused the store.

**Cause:** The overflow raises a label to format 3, because earlier releases would ignore that journal file. Nothing
lowered it, and the journal stayed there until a snapshot was due for another reason.

**Fix:** An overflow makes a snapshot due. Once that has removed the file, the label gets the first directory's version
again. Forbidding the overflow before `upgrade finish` was rejected: a store that the previous release has left
deadlocked could then never be upgraded.

**Test:** `labels_regain_their_format_version_after_a_journal_overflow` in the store's tests.

**Cost:** One more snapshot. While the first directory is full, the previous release still refuses the store.
