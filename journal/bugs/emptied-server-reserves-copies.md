# A server that restarted empty stopped its own repair, and all writes

**Found by** a model tester.

**Symptom.** In twelve servers that fragments filled to 62%, `df` went to 100%, and the repair never finished.

**Cause.** The replaced store counts as draining, so every member reserved three copies of its extents, although those are rebuilt.

**Fix.** A store that was active at its loss reserves nothing, in the servers' policy and in the capacity check.

**Test.** `test_emptied_server_is_repaired_beside_writes`, which fails without the fix. The scenario `emptied_server_in_a_pool_of_fragments` covers the path, but a short search found no seed that fails without the safeguard.

**Cost.** None.
