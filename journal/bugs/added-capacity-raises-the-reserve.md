# `disk add` made a filled pool full (open before `upgrade finish`)

**Found by** a model tester.

**Symptom.** In a pool of twelve servers that was 64% full, doubling one server's capacity raised the repair reserve from 261 to 382 MiB, and writes got `ENOSPC`.

**Cause.** Every server reserved the two largest servers' share of the capacity, although the enlarged one stored no more than before. Recording the capacity at `disk add` made that immediate.

**Fix.** From feature version 5, a server's map gives it the reserve of equal servers. The leader raises it, through the loans, as far as the data of the two fullest servers needs, and at most to the former value. Added capacity raises neither term.

**Attempts.** A cap on each capacity was rejected, because a new median raises it again. The reserve of equal servers alone would not cover the loss of two large servers that are full.

**Test.** `test_added_disk_stops_no_writes`, `test_one_larger_server_stops_no_writes`, `reserve_of_unequal_servers_follows_their_data`, and the expected failure `test_added_disk_stops_no_writes_before_upgrade_finish`.

**Cost.** In an unequal pool that is still empty, `df` includes the space that the reserve takes later, up to 8% of the capacity. The planner uses the reserve in applies, so the old rule holds until `upgrade finish`. Servers that become too unequal for any reserve still return to reserving copies where those fit, which lowers `df`.
