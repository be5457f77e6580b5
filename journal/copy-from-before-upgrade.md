# Copies of member directories from before an upgrade passed as the originals

**Found by:** an independent model tester.

**Symptom:** `member continue-without` succeeded without `--accept-data-loss` on two such copies, and a saved file was gone.

**Cause:** Earlier releases write no `raft-identity`, and a directory without it counted as the original.

**Fix:** An existing directory without it counts as a copy, until its state is known to be current.

**Test:** `test_copy_from_before_upgrade`.

**Cost:** If all map members are upgraded at once while storage servers are missing, `server continue-without` needs
`--accept-stale-data`.
