# The Raft log filled the members' disks

**Found by:** a model tester, by reading.

**Symptom:** On disks of 256 MiB, the 2,691st change of one extended attribute of 60 kB got `ENOSPC`, and so did each
repetition for 30 s.

**Cause:** The log was limited to 10,000 entries of any size.

**Fix:** When the entries since the last snapshot exceed a sixteenth of the free space, and 4 MiB, the member purges its log up
to that snapshot and takes another.

**Test:** `tests/regressions/disks/test_log_fills_member_disk.py`.

**Cost:** A follower that lags by more than that receives a snapshot.
