# A server's capacity ignored added disks

**Found by** a model tester.

**Symptom.** `status` showed a fill of 485% after `disk add`. The threshold of a full server and the repair reserve used the same figure.

**Cause.** Only a registration set it.

**Fix.** The record of the directories carries the capacity, also after a drain or a failure.

**Test.** `test_servers_find_their_added_disks`.

**Cost.** One commit of the map service for each change of a disk.
