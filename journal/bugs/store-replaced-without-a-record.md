# A store on an added disk is replaced when the map service has no current record (open)

**Found by** a model tester.

**Symptom.** A server whose configured disks are drained and erased starts with an empty store beside its intact added disk. That needs a `restore map`, while the server is down, of a backup that is older than `disk add`, or a map leader of release 0.4.0.

**Cause.** A restore keeps the backup's directories for a server that makes no offer. A leader that does not know `GetRecordedDirectories` counts as an empty record.

**Not fixed.** Such a server looks like one that was emptied on purpose. A refusal after a restore would also stop those, and the drain that lifts it is impossible if many have lost their disks. The directories belong in the map that the servers save. Waiting for a newer leader would work for the second trigger, but is untested with the simulated upgrades.

**Test.** `test_store_on_an_added_disk_survives_a_map_restore` and `test_store_on_an_added_disk_survives_a_leader_of_the_previous_release`, both expected failures.
