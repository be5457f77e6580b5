# A restore disabled `--priority high`

**Found by** a model tester.

**Symptom.** After a restore, `policy show` said `normal`, also after the policy was set again.

**Cause.** A flag in the header says whether any directory has had that priority, and the restore did not rebuild it.

**Fix.** From feature version 5, the restore sets it. The raise to that version sets it in a namespace that was restored with any policy,
because a scan of all inodes does not fit into one apply.

**Tests.** `restore/test_restore_of_unfinished_work.py`, and `state::tests::restores`, which compares random namespaces with their restored backups.
That comparison also found that a restore counted the tree of a quota on `/` again, which moved hard links between quotas. It now does so only if the backup lacks that quota.

**Cost.** In a namespace that was restored earlier and has only redundancy policies, each create walks its ancestors, as with a priority policy.
