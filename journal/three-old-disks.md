# `status` advised a discard although old disks had the data

**Found by:** a regression case that restarted all three servers on copies of their directories. In 4 of 20 runs, the health never
returned to `ok`.

**Cause:** That wait is the design. If a heartbeat has followed a copy, its disk is known to be old, and the other copies prove
nothing. But `status` said that no copy was left, and named only `discard-lost-data`, which deletes what the old disks have.
In 7 of 7 such runs, `server continue-without --accept-stale-data` restored the health and the file saved before the copies.

**Fix:** The remedy names that command first, with the servers.

**Test:** `status_offers_a_continuation_if_all_members_have_old_disks`.
