# The group counts of `status` include the copies of a stalled server that is not excluded (open)

Found by a model tester.

**Symptom.** If the detector cannot exclude a hung server, `status` reports its stall, but counts its groups neither as degraded nor as
unreadable. It can then advise `remove --lost` for other servers, which [refuses](stalled-servers-without-substitutes.md).

**Cause.** The counts follow the map's exclusions. Only the diagnoses use the detector's stalls.

**Fix.** None was tried. The counts could use the state that `check_stalls` assumes, but only for long stalls, or a loaded machine would
appear to have unreadable data.

**Test.** `test_status_counts_no_copy_that_hangs` in `disks/test_stalled_servers_without_substitutes.py`, an expected failure.
