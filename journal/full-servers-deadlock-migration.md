# Full servers waited for each other's backfill

**Found by:** the simulator (`random_faults` seed 1225 at `75473a1`).

**Symptom:** A migration never ended, and writes got `ENOSPC` although other servers had space.

**Cause:** Each full server was a new member of a group that another had left. A former copy is released only when the
new member is complete.

**Fix:** Such a member is replaced by a server with room for the group, and gets the group back when it is no longer
full. Other full members stay, so that a group that does not fit is not moved back and forth.

**Test:** `full_servers_exchange_groups_through_servers_with_space`. With the fix applied to `75473a1`, the seed is
unchanged until the first replacement at 43 s, and then finishes. The deadlock remains if no eligible server has room
for a group; `full_servers_exchange_groups_although_no_other_server_can_hold_one` is its expected failure.

**Cost:** Those groups are copied twice.

[Reservations](design/backfill-reservations.md) have since replaced this fix and its tests.
