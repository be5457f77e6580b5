# The failure of an idle server's only disk was not detected

**Found by** a model tester.

**Symptom.** 30 s after the disk had started to return `EIO`, the health was `ok`, and `ok-to-stop` approved two other servers.

**Cause.** A store with one directory sent no probes, and the failed probe of a directory that the store needs was ignored.

**Fix.** Every directory is probed. Two consecutive errors, or a probe that hangs for 30 s, are reported as a stall, for which the map service excludes the server until the disk works.

**Test.** `disks/test_only_disk_fails_while_idle.py`.

**Cost.** One small synced write every 3.75 s on a server with one directory.
