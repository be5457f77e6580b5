# `discard-lost-data` discarded files that were saved after the loss

**Found by** an independent model tester.

**Symptom.** After `server remove --lost`, a file was saved in a lost group, and a server restarted. The file was readable until
`discard-lost-data`, and then gave `EIO`.

**Cause.** The command discarded everything up to the group's base version, which each configuration change advances. The map
service knew that some range of versions had no holder, but not where it ended.

**Fix.** The group's row lists each past range with its end and its holders. The discard ends with the last range that has none.
This needs feature version 3.

| Rejected | Why |
|---|---|
| End at the lost former members' last version | The last of them can have shared its final configuration with servers that survive |
| Keep the ranges only in the map service | A map restore takes the rows from the storage servers, and would forget them |
| Ask the members for their gaps | A holder that is down, but not lost, cannot answer |

**Test.** `tests/regressions/restore/test_discard_removes_newer_data.py`, and
`discard_ends_with_the_last_range_without_a_holder_also_after_a_restore`.

**Cost.** Until its release, a changing group's row has a version and about three server IDs for each distinct set of members.
