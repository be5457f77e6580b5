# The trial of one backup deleted or converted data that another one needed

**Found by** a model tester: the conversion in a run, and the deletion by reading.

**Symptom.** After the restore of an older backup and then of a newer one, files under the policy `coded` had three copies for good. An omitted
file whose contents had once been replaced entered the deletion log, although a restore must delete nothing.

**Cause.** The service answered "not coded" for contents without a file. Since version 4 it logs the deletion of every replacement, whatever the restore has marked.

**Fix.** From feature version 5, a restore logs no such deletion, and unreferenced contents stay coded until `restore release-data`. The restore
and the release raise the policy revision, so that the servers ask, also if the backup has no policy.

**Test.** `data_that_another_backup_may_need_is_neither_deleted_nor_converted_before_its_release`.

**Cost.** After a restore, servers confirm each conversion with the metadata service, as in a cluster with a policy.
