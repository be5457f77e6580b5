# A paused drain stopped the repair of newer data

- **Found by:** an independent model tester. During a paused drain, a server failed. Data that was written since the start
  of the drain kept two copies, or one, until `migration resume`.
- **Cause:** a new member counted the draining server as a complete copy, and gave its backfill the priority of a
  migration. A former member is complete only up to the version at which it left.
- **Fix:** if the member lacks versions above that, it also counts the servers that can have its newest missing version,
  and takes the more urgent priority. It counts incomplete members too, because otherwise two overlapping planned changes
  would run at the priority of a repair. A member that joined at the same time can therefore hide a missing copy; the map
  service's health still reports it.
- **Test:** `tests/regressions/servers/test_pause_stops_repair.py`, with one and with two failures.
- **Cost:** such a backfill also copies the group's older data at the priority of a repair. Not measured.
