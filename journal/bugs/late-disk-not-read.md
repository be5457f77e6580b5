# A disk that was mounted after the start was not read

**Found by** a model tester.

**Symptom.** Its data stayed unavailable until a restart, and `disk replace` advised mounting an empty disk in its place.

**Cause.** A directory that was missing at the start got a placeholder, and nothing opened it again.

**Fix.** The store looks for such a directory every 2 s while it needs its payloads. With the right label, it becomes readable. It stays failed, so each payload is verified and copied to the other disks.

**Test.** `test_disk_that_is_mounted_after_the_start_is_read`.

**Cost.** None.
