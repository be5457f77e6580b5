# The metadata service replied without its witness

**Found by:** a model developer, by reading.

**Symptom:** A directory was created while the map service and some metadata members were down. Two other members returned
on old disks. `member continue-without` succeeded, and the directory was gone.

**Cause:** The leader waited for the witness only after it had noticed that two members lagged, and for at most 1 s.

**Fix:** Each reply waits until four of five members have the entry, or the map service has recorded its position. So do
deletions and truncations on the storage servers: an independent model tester had found an unrecorded `unlink` whose file
returned as zeros.

**Failed attempt:** Requiring all five also covers two missing members. But with one member down, every call then waited for
the map service, as that tester showed. That ordinary fault is far likelier, so this part was undone.

**Test:** `tests/regressions/old_state/test_change_during_map_outage.py`. Two missing members needed [another fix](member-copies-pass-as-current.md).

**Cost:** A change waits for the fourth member instead of the third. While two are down, opens and changes wait for the map
service. A leader that does not reach it for 20 s gives up its leadership. That check at first began only after the term's
first commit, so a leader that was elected again waited for ever; a repeated test run showed it.

After a clean stop with a member missing, the service still starts only once the map service answers. The four disks equal
those of `test_snapshot_passes_as_clean_shutdown.py`, so no rule among the members can avoid that wait.
