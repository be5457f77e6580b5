# Readable fragments of late disks are reported as damaged (open)

**Found by** a model tester.

**Symptom.** Twelve half-full servers start before their second disks are mounted. They then copy from those until their first disks are full. The health stays `unavailable`, writes stop, and `locate --damaged` lists files that read correctly.

**Cause.** The start marks the fragments of a missing disk as corrupt, and only a copy makes them valid. A directory that returns stays failed.

**Not fixed.** The store should verify such fragments where they are, and reactivate a directory that was only missing.

**Test.** `test_readable_fragments_of_late_disks_are_no_damage`, an expected failure.
