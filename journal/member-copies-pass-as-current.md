# The services continued from copies of their directories

**Found by:** an independent model tester, and the developers for the map service.

| Old copies of | Command | Symptom |
|---|---|---|
| Two metadata members, with two others missing | `member continue-without` | A change from an outage of the map service was gone |
| All map members | `server continue-without` | Files that were saved under a newer map read as zeros |

**Cause:** Only the record of a clean shutdown exposed a copy, and the commands did not use even that.

**Fix:** The file `raft-identity` has the identity of the log's file, as of the last time that the directory was known to be
current. On copies, the first command needs `--accept-data-loss`, after which the namespace serves only through a restore,
which lists the files whose data is gone. The second needs `--accept-stale-data`.

**Test:** `test_change_during_map_outage.py` and `test_three_outdated_servers_start_first.py` in `tests/regressions/old_state/`.

**Cost:** Current directories that were moved to other disks need the same options, if those nodes are missing.

**What remains:** Block-level snapshots, and copies that overwrite the files in place, equal a disk that lost power, and no
running node has seen anything later. Refusing them means refusing every continuation. Each file above has an expected
failure for that. `--accept-stale-data` lists no files, because the old map does not say which groups have changed.
