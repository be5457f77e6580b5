# A member directory that `rsync` had restored passed as current

**Found by:** an independent model tester, who checked the [detection of copies](member-copies-pass-as-current.md).

**Symptom:** `member continue-without` succeeded without `--accept-data-loss`, and a saved directory was gone.

**Cause:** `raft-identity` covered only `raft-log`. Small appends change only its journal and its commit count, so `rsync` kept that file.

**Fix:** The identity covers all three files. `raft-state` follows from them.

**Test:** `test_rsync_copy_passes_as_current`.

**Cost:** None.
