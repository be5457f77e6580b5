# An unreadable sector in the file `probe` excluded a healthy server

**Found by** a model tester, on ext4 over a loop device, after [servers with one disk began to probe it](idle-only-disk-fails-unnoticed.md).

**Symptom.** After a power loss had torn the sector of `probe`, the server stayed `stalled`. With three servers, writes were blocked.

**Cause.** A probe overwrites one byte. The kernel first reads the block, which failed, so the sector was never rewritten.

**Fix.** After a failed write, the probe truncates the file and writes once more.

**Test.** `tests/regressions/disks/test_unreadable_probe_sector.py`.

**Cost.** A single failed write of a probe goes unreported if its retry succeeds.
