# A start without the current disk let an outdated one displace it

**Found by** a model tester.

**Symptom.** A disk had failed earlier, and worked again at a boot at which the server's current disk was mounted late. Afterwards the
server ran on the outdated disk, or did not start, although both were mounted. With three such servers, saved files were `lost`.

**Causes.**

1. The start saved a roster on the outdated disk, with the current one as failed, before the map service refused it. That roster had the
   higher generation, so it won at every later start.
2. If the late disk was a configured one, its empty mount point counted as examined. The map service accepted the outdated store, and
   from then on took the current one for old too.

**Fix.** A start at which a directory has newly failed saves no roster and runs no task that commits, until the server stores the
incarnation of an accepted registration. Two histories of a roster can begin only with such a start. The map leader refuses an old state
of a store while one of its directories is on a file system above its recorded mount point. It checks that before it proposes the
registration, so no apply changes.

**Rejected.** Choosing between two diverged rosters by their journals would repair the first cause only after the damage. Refusing every
old store beside an unreadable directory would stop a server whose current disk is dead, which the failure model tolerates as an old disk.

**Tests.** `disks/test_start_on_an_outdated_disk.py`, and `tentative_start_on_a_failed_directory_does_not_displace_the_current_one`.

**Cost.** The copying of a directory that has failed at a start waits for the registration. An old copy of a store needs its former mount points.
