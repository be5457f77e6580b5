# An added disk got no copy of the index until the next write

**Found by** a model tester.

**Symptom.** After `disk add` in an idle pool, the failure of the first disk still ended the server.

**Cause.** The task that creates mirrors was woken before the new directory's free space was measured, found no room, and was not woken
again. On tmpfs the measurement does not yield, which hid it.

**Fix.** The addition wakes that task again after the measurement.

**Test.** `test_failed_disk_does_not_displace_the_added_one` waits for the mirror on an idle server.

**Cost.** None.
