# A save did not wait for a paused mount that had just opened a small file

**Found by** an independent model tester.

**Symptom.** A mount was paused for 3 s, within 20 ms after an open. Another mount saved the file. `sendfile` on the first then returned the old bytes, or none.

**Cause.** Such an open has no handle yet. The writer waited only until the directory's read lease expired, but the kernel keeps its size and pages.

**Fix.** From feature version 3, an open of a small file for writing waits while another session holds the directory's retention lease and has not
confirmed its recall. That session confirms only when its files have handles. A new leader takes each such holder for a reader, and reads the directory's entries.

Giving each of the mount's opens a handle would also work, at one commit for each small file that is read.

**Test.** `save_skips_deferred_open`, also with a change of the leader.

**Cost.** A mount that stops while it reads a directory's small files blocks their writers until it resumes or is evicted, instead of 0.5 s.
A new leader reads up to 262,144 entries before it serves requests. Not measured.

**A moved file.** The leader found the directory through the file's last leased name, and so missed a file that got a name in another directory during
the pause. It now also checks the directories that retain the file, and a new leader recalls the holders at once. Making the move wait would be simpler, but
a paused reader would then block renames beyond 0.5 s.

**Beyond that number.** A new leader used to ignore a directory that it did not read. It now takes every small file for an entry of it, until its holders
have confirmed. Reading no directory at all would be simpler, but one dead mount would then block all writers of small files for 60 s after
an election. A parent ID in each inode would be exact only for new files with one link.

**Four further gaps,** found by reading the code. `saves_beside_a_paused_deferred_open` covers the first two, and a test of the state the third.

| Gap | Fix |
|---|---|
| A new leader kept one directory for each file, so a hard link in a second retained directory hid the first | Each inherited directory has its own set of files |
| A reader's own rename recalled none of its leases, so it had no unconfirmed recall to wait for | The open recalls the directories that retain its file |
| A rename could commit between the leader's check of an open by name and that open | The state refuses such an open, and the client opens by ID |
| A retention lease from a new leader could be used with the old leader's read lease | It waits for the new leader's first 0.5 s |
