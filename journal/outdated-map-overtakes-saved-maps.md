# An outdated map service overtook the revisions of the saved maps

**Found by:** an independent model tester, who checked the takeover.

**Symptom:** All map members started on old disks, and two servers with equally old maps started first. The service
never took over the other servers' map, and saved files read as zeros.

**Cause:** The registrations of those two raised the published revision above that of the lost history.

**Fix:** A registration also has the last activation epoch of the saved map. An activation needs three servers, so two
stale ones cannot raise it. Maps are compared by that epoch first.

**Test:** `tests/regressions/old_state/test_outdated_map_overtakes_saved_maps.py`.

**Cost:** None.

**What remained:** [three stale servers](three-outdated-servers.md).
