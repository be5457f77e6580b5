# A successor that runs out of descriptors after its commit ends the mount (open)

**Found by** a model tester.

**Symptom.** Under a limit that suffices only until the commit, `mount --replace` exits with 0, and open files give `ENOTCONN`.

**Cause, from the code.** The readers' descriptors and threads are created after the commit.

**Fix, not tried.** Create them before it. Reserving some descriptors would not cover a limit on threads.

**Test.** `replacement/test_successor_without_descriptors_ends_mount.py`, as an expected failure.
