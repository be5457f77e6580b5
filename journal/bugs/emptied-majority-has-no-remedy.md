# `status` named no restore for an emptied majority

**Found by** a model tester.

**Symptom.** With three of five members emptied and all running, the remedy was to check that a majority runs.

**Cause.** The only diagnosis of empty members required all answers to be empty, and existed only for the map service.

**Fix.** Without a leader, `status` compares the empty answers with the members that the others list. For a majority, it names their
original disks first, and then the restore.

**Test.** `test_status_names_the_restore_for_an_emptied_majority` in `services/test_emptied_member_counts_as_current.py`.

**Cost.** None.
