# A storage directory that `rsync` had restored passed as current

**Found by:** a model developer, who looked for the mistake of the [members' directories](rsync-copy-passes-as-current.md).

**Symptom:** After `server continue-without` without `--accept-stale-data`, a saved file had its older contents.

**Cause:** Only the file `map` exposed a copy. It had not changed, so `rsync` kept it.

**Fix:** A journal file whose last write precedes its creation also exposes a copy. The server records that in `map` before it
opens the store.

**Test:** `test_server_continuation_from_rsync_copies`.

**Cost:** A clock that is set back can make a crashed server count as a copy for one start.

**What remains:** `rsync --checksum` without `--times`, or a file system without creation times, is like an overwrite in place.
