# Maintenance: planned stops without repair

**Problem.** A reboot takes longer than the repair delay. Each one converted 46% to 82% of the coded data to three copies, and copied the
server's groups, although the server was about to return. A long repair delay would also slow the repair after real failures.

**Decision.** `epochfs server maintenance` marks servers in the map, with an end time. While a server is marked:

- Its groups get substitutes and accept writes as after any failure. Only the copying of old data, and the repair of its fragments, wait.
- No other stop is approved. The check of `ok-to-stop` runs inside the Raft command that sets the mark, so of two concurrent requests the
  second one sees the first.

The mark is removed when the server has restarted and is healthy, when the time is over, by `--end`, or when any other server fails
(`Safeguard::MaintenanceAbort`). A server that is still down then is repaired at once, without the repair delay.

Only the map service's leader compares times. Storage servers see the mark or its absence, so their clocks do not matter.

**`ok-to-stop` during a migration.** It used to refuse while any member was catching up, so a rebalancing of hours blocked every restart. It now
counts the copies on former members, as the health does, and approves if all data has three copies in three racks on servers that are up.

**Rejected.** A global switch such as Ceph's `noout`: it is forgotten, and it also suppresses the repair of unrelated failures. Approving a second
maintenance if the data would survive both: it would spend the whole redundancy on planned work.

**Tests.** The scenario `maintenance_delays_repair`, and `approved_stops_and_removals`, which compares each approval with the disks.
