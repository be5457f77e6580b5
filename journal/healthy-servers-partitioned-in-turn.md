# All healthy servers were excluded in place of one that could not send

**Found by:** repeated runs of `tests/regressions/servers/test_server_that_cannot_send_blocks_writes.py`.

**Symptom:** Six of seven servers became partitioned, and writes waited for over 120 s.

**Cause:** The faulty server's pairs reached the timeout one at a time, and each single pair excluded its higher ID. An earlier
verdict then outranked the number of failed links, so the mistake lasted.

**Fix:** The number of links that have failed for 2 s ranks first, also if they have not reached the timeout. Newer ones break ties.

**Test:** `server_whose_links_fail_in_turn_ends_as_the_only_partitioned_one`.

**Cost:** A verdict can move to the other server of a pair, which changes its groups once more.
