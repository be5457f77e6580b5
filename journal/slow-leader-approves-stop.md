# A slow map leader approved a stop beside a dead server

- **Found by:** a repeated run of `failures::rolling_restart_gated_on_ok_to_stop_gives_no_error`, at a load of about 3,000.
- **Symptom:** `server ok-to-stop` approved a second of four servers right after the first was killed. Writes would then have waited.
- **Cause:** the leader waited for 1.2 s, and then counted the servers that had been silent for 0.6 s on the detector's clock. That clock
  advances by at most 0.1 s per evaluation, so on a slow leader the dead server was not silent yet.
- **Fix:** the leader also waits until the detector's clock has advanced by 0.9 s.
- **Test:** `tests/regressions/servers/test_slow_leader_approves_stop.py` failed in 5 of 6 runs without the fix.
- **Cost:** a slow leader answers later.
