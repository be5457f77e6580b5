# A metadata leader steps down during an outage of the map service

**Found by:** an independent model tester.

**Symptom:** With the map service and two metadata members down, `stat` blocks after 20 s, and reads 20 s later.

**Cause:** A leader cannot tell that outage from the [failure of its own links](unwitnessed-changes.md). Its successor's first
commit waits for the witness.

**Not fixed.** Without the transfer, failed links block the cluster while the map service runs. The leader would have to ask its followers first.

**Test:** `tests/regressions/services/test_transfer_during_map_outage.py`, which is expected to fail.
