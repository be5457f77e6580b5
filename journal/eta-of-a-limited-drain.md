# A drain's ETA was far from the time that was left

- **Found by:** an independent model tester. It was 2 s with 35 s left for coded data at `--max-rate 1MiB`, and 4 minutes
  with 92 s left after the receiver's restart. Fill fell from 91% to 76% when a file was added.
- **Cause:** the measured rate included the first burst of conversions, which the limit repays later, and the outage of a
  receiver. Fill includes the space that coded data reserves, and its fragments until they are released.
- **Fix:** the ETA is at least what the limit requires, and the measurement starts again when a receiver returns. The page
  and its manual say what fill includes.
- **Test:** `tests/regressions/servers/test_eta_of_a_limited_drain.py`, which showed 24 s with 166 s left, and
  `outage_of_a_receiver_does_not_count_after_its_restart` in `map-service`.
- **Still open:** that case is an expected failure, because of the drain's end: the ETA was 5 s with 26 s left. The last
  conversions wait on few servers, and the drain then took 13 s with no bytes left.
- **Cost:** the ETA is unknown for a short time after such a restart.
