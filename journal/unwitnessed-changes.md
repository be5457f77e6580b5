# The metadata service replied without its witness

**Found by:** a model developer, by reading.

**Symptom:** A directory was created while the map service and some metadata members were down. Two other members returned
on old disks. `member continue-without` succeeded, and the directory was gone.

**Cause:** The leader waited for the witness only after it had noticed that two members lagged, and for at most 1 s.

**Fix:** Each reply waits until all voters have the entry, or the map service has recorded its position. The first attempt
required only four of five, which leaves the same loss when two members are missing.

**Test:** `tests/regressions/old_state/test_change_during_map_outage.py`.

**Cost:** A change waits for the slowest member, for up to 25 ms, instead of the third. While any member is down, each
change waits for a commit of the map service, and so for the end of its outage.

After a clean stop with a member missing, the service still starts only once the map service answers. The four disks equal
those of `test_snapshot_passes_as_clean_shutdown.py`, so no rule among the members can avoid that wait.
