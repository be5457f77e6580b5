# The scenario `eviction_during_puts` failed on its own assumptions

**Found by** the simulator, in 3 of 60 seeds.

**Symptom.** "no put has arrived", or the scenario waited forever for the release of the fragments.

**Cause.** Inferred from the logs and the code, and all in the scenario. Its writer could have a map from before the last servers were
added, and its precondition read a status that lags. It also resumed the writer 3 s after the eviction request, which can be before the map
ends the session, so the write could still be committed.

**Fix.** The writer first gets the current map, and stays paused until 3 s after the eviction's epoch. The scenario reads the stores, and now
also requires that the blocked servers have no fragment.

**Test.** Seeds 0 to 399 pass. With the fixed pause, 318 and 320 failed.

**The fixed pause** is now the scenario `puts_during_a_pending_eviction`. `EvictClient` only refuses renewals, so the writer can commit until the map
ends its session. Its `close` then fails, and the file has the new bytes, whose fragments must stay. In seeds 0 to 399 the scenario
passes, and 3 seeds commit. With the assertion that all fragments are released, 3 of those 400 seeds wait forever.
