# A short outage ended a follower that had less free space than its state

**Found by:** an independent model tester, who checked the log's limit in bytes.

**Symptom:** A metadata follower missed 18 MB of changes, and exited with `ENOSPC` at each start, with 105 MiB free.

**Cause:** The shorter log made it need a snapshot. It stored the whole snapshot, and then copied that beside its old state.

**Fix:** The receiver compares each chunk with a view of its own state, and stores and installs only the differences. The
messages are unchanged.

**Test:** `test_short_outage_ends_member`, and `installed_state_equals_the_senders_also_if_the_receiver_changes_meanwhile`.

**Rejected:** Keeping the entries that a follower lacks. Only the leader knows them, and a log that has grown keeps its space.

**Cost:** The receiver reads its own state three times.

## The differences had to fit twice

**Cause:** Their file was freed only after the last row was installed. redb's cache hides that for small differences.

**Fix:** They are stored in a series of files, each of which is freed once it is installed. One file that is read backward and
truncated was rejected, because redb fills its pages completely only for ascending keys.

**Test:** `test_missed_changes_fill_member_disk`, with 480 MiB of changes and 640 MiB of space.

**Cost:** A transfer keeps more files open: by calculation, about 120 for 10 GB.

**What remains:** The installation is one transaction, so the old rows keep their space until it ends. A follower stays behind,
or exits, if the new pages do not fit beside them (an expected failure of that test). Several
transactions would need a stored state of "incomplete", in which the member neither applies entries nor leads.
