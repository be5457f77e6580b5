# A short outage ended a follower that had less free space than its state

**Found by:** an independent model tester, who checked the log's limit in bytes.

**Symptom:** A metadata follower missed 18 MB of changes, and exited with `ENOSPC` at each start, with 105 MiB free.

**Cause:** The shorter log made it need a snapshot. It stored the whole snapshot, and then copied that beside its old state.

**Fix:** The receiver compares each chunk with a view of its own state, and stores and installs only the differences. The
messages are unchanged.

**Test:** `test_short_outage_ends_member`, and `installed_state_equals_the_senders_also_if_the_receiver_changes_meanwhile`.

**Rejected:** Keeping the entries that a follower lacks. Only the leader knows them, and a log that has grown keeps its space.

**Cost:** The receiver reads its own state three times.

**What remains:** A follower still exits if the rows that it lacks do not fit twice.
