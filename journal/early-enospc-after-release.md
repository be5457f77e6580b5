# One outdated heartbeat could fail a write with `ENOSPC`

**Found by:** reading, after the simulator had shown `ENOSPC` just after a new plan (`unequal_servers` seed 0 at
`25fc721`). That seed was not replayed.

**Symptom:** The map service tells the servers that the pool is full while a server is gaining space.

**Cause:** Between the release of a full server's former copies and its next heartbeat, it seems full with nothing left
to release. One evaluation in that time ended the wait of all writes.

**Fix:** The condition must hold for four evaluations.

**Test:** `outdated_heartbeat_of_a_full_server_fails_no_write`.

**Cost:** The first `ENOSPC` of a full pool comes three heartbeat intervals later.
