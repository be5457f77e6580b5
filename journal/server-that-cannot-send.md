# A server that could send only small packets blocked writes for over 30 s

**Found by** an independent model tester.

**Symptom.** Writes waited for 33 to 36 s. In one run, three healthy servers were excluded in turn.

**Cause.** Pings were small and passed, so the failure counted only after three transfers had timed out.

**Fix.** A server's pings have 10 KiB of padding toward servers of this release. The writes then took 4 to 19 s in four
runs on a busy machine. A healthy server can still be excluded beside the faulty one.

**Test.** `tests/regressions/servers/test_server_that_cannot_send_blocks_writes.py`.

**Cost.** 10 KiB for each ping.
