# Reads stay on slow connections, which pass as an overload (open)

**Found by** a run of the whole test suite. It is a regression of the [link grants](../design/link-grants.md).

**Symptom.** All of a mount's connections slow down to 200 KiB/s. A read of 64 MiB did not end within 40 s in 6 of 10 runs; before the grants, all 10 did. No data is lost.

**Cause.** `monitor_read` now replaces a connection only if `try_bypass_server` permits it. Equally slow connections look like a busy pool, so each replacement needs the retry budget, which hedges share.

**Fix,** not yet adopted. Without that call, the case passed 12 of 12 runs. The congested reads and the simulator have not run with that change.

The grants stay, because the collapse that they prevent is worse.

**Test.** `servers/test_reads_stay_on_slow_connection.py`, unchanged, as an expected failure.
