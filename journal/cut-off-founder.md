# A cut-off founder created a second service

**Found by:** a model developer, by reading.

**Symptom:** Both services had been extended from one member. That machine started with empty disks and no network. Its
members created new services, and never rejoined the old ones.

**Cause:** Four seconds of silence counted as proof that no service existed.

**Fix:** A founder with fewer than three initial members needs evidence of a new cluster. For the map service, three new
stores must have found no leader for 1.5 s. For the metadata service, the map must record no namespace. One store would
not do, because it can share the founder's machine. The restore commands still create an emptied service.

**Test:** `test_cut_off_first_member_rejoins` in `tests/regressions/services/test_first_member_creates_empty_service.py`.

**Cost:** A new cluster with one or two map members answers only once three storage servers run.
