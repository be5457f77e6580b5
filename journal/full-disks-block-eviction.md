# Full file systems blocked every eviction

**Found by:** an independent model tester, who checked the [wait for saved maps](revocation-is-not-saved.md).

**Symptom:** Another program had filled the disks of all servers. A killed mount then kept its lock.

**Cause:** An eviction waits until the servers have saved the map, and its file had no reserved space.

**Fix:** The server extends the file with zeros when it creates it, and keeps a second one for its replacement.

**Test:** `test_full_disks_block_eviction`.

**Cost:** Four times the map's size and 64 KiB on each server.

**What remains:** Zeros reserve nothing on a copy-on-write file system, and a program that keeps writing can take the space
of a replaced file. Evictions then wait for space.
