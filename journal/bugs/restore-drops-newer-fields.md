# After a failed `upgrade finish`, a restore dropped ACLs

**Found by** a model tester.

**Symptom.** The command had raised only the metadata service. A file then got an ACL. After a backup and a restore, it had none, and its group could read it.

**Cause.** The emptied service adopts the map's feature version, and encoded the backup's records in that one.

**Fix.** The leader refuses each part above its version, and names `upgrade finish`, which also works on an emptied service. Raising the version
instead would skip that command's check that every member can decode it.

**Test.** `upgrade/test_backup_above_feature_version.py`.

**Cost.** None.
