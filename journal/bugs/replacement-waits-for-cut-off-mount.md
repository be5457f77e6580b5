# One mount that could not reach a grantor stopped all writers

**Found by:** a model developer, who looked for the cause of the [slab checkpoint that hung](../design/time-profile.md#the-third-table) on 6,000 mounts.

**Symptom:** In the simulator, seven writers of a file waited for as long as an eighth was cut off from the storage servers, although none wrote into its claims.

**Cause:** A mount reports a grantor that has not answered it, and the leader then replaces all grantors. That waits until every mount has saved its writes, which
the reporting mount cannot do. For a widely shared file it is also futile, because the same server gets a new table.

This fits the hung checkpoint: its replacement began after 26 s, a mount tries for 20 s, the run had 34,880 reports of failed links, and one running mount never answered.
No log of that mount exists, so it is not proven. Nor is it known why that mount's write did not finish, which would have stopped its own ranks in any case.

**Fix:** If eight mounts have the file open, the leader asks the reported grantor for its table, and keeps the grantors if it answers.

**Wrong guess:** A lease guard that is held by a call which waits for the new grantors. Each path that asks for a claim drops its guard first, and a protected
block stays claimed until its guard is dropped.

**Test:** The scenario `cut_off_writer_of_a_widely_shared_file`, which fails without `GrantorProbe`.

**Cost:** A grantor that hangs is replaced 1 s later. A mount that reaches a running grantor neither directly nor through a relay waits until it does.

**What remains:** A replacement after a grantor's real failure, or after a change of the leader, still waits for every mount that has had claims.
