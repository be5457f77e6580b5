# Each map election halved the space that repair leaves for writes

**Found by:** reading.

**Symptom:** A blocked repair continued after an election, and used half of the remaining space.

**Cause:** The reserve is half of the available space at the start of the repair. Only the leader knew that figure.

**Fix:** Servers report the reserve that they apply, and a new leader continues from it. This needs feature version 3.

**Test:** `election_during_a_repair_keeps_the_write_reserve`.

**Cost:** One number in each heartbeat.
