# A store on an added disk is replaced when the map service has no current record (open)

**Found by** a model tester.

**Symptom.** A server whose configured disks are drained and erased starts with an empty store beside its intact added disk. That needs a `restore map`, while the server is down, of a backup that is older than `disk add`, or a map leader of release 0.4.0.

**Cause.** A restore keeps the backup's directories for a server that makes no offer. A leader that does not know `GetRecordedDirectories` counted as an empty record.

**Fix.** Under a leader of release 0.4.0, a server without data waits, and logs why. This also delays a new or emptied server until the map members are upgraded. Simulated disks have no mount points and so no record, and do not wait.

**Not fixed.** After a restore, such a server looks like one that was emptied on purpose. A refusal after a restore would also stop those, and the drain that lifts it is impossible if many have lost their disks. The directories belong in the map that the servers save.

**Test.** `test_servers_without_data_wait_for_a_leader_of_this_release`, and the expected failure `test_store_on_an_added_disk_survives_a_map_restore`.
