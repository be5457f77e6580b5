# A restore waited for storage servers that had just failed

**Found by:** CI.

**Symptom:** Directly after a crash of all storage servers, `restore namespace` waited at its fence instead of naming them.

**Cause:** The fence [needs the servers](resumed-map-members.md). The check before it trusted the map, which still showed them as up.

**Fix:** The check also counts a server that does not answer as down.

**Test:** `metadata::backup_restores_a_lost_namespace_and_keeps_newer_data`.

**Cost:** None. If the servers fail after the check, the command times out, and can be repeated.
