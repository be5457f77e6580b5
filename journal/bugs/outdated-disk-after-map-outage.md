# An outdated disk displaces a late one if the map service lacks the server's position (open)

**Found by** a model tester.

**Symptom.** The first of two mirrored disks failed on three servers, during a map outage or just before a power loss. At the next start it worked again, and the second
was not mounted. The files that were saved in between read as zeros for good, with the health `ok`.

**Cause.** The refusal of an old store compares the position that the map service has committed. A server confirms writes on its remaining mirror before that service knows of the failure.

**Fix,** not tried. A store that newly lacks a mirror at an unclean start could count as suspected, like a copied one.

**Test.** `disks/test_outdated_disk_after_map_outage.py`, as an expected failure.
