# A metadata leader steps down during an outage of the map service

**Found by:** an independent model tester.

**Symptom:** With the map service and two metadata members down, `stat` blocks after 20 s, and reads 20 s later.

**Cause:** A leader cannot tell that outage from the [failure of its own links](unwitnessed-changes.md). Its successor's first
commit waits for the witness.

**Fix:** The leader asks its followers, and transfers the leadership only if the map service answers one of them.

**Test:** `tests/regressions/services/test_transfer_during_map_outage.py`.

**Cost:** None.
