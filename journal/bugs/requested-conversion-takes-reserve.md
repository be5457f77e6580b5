# A requested conversion used up the repair reserve

**Found by** a model tester.

**Symptom.** Jobs filled the pool before `coding convert` had finished. After two failures, the repair stopped with up to 348 MiB that lacked fragments.

**Cause.** A degraded extent whose conversion was requested got three copies instead of a rebuild, although the request had reserved no space.

**Fix.** It is rebuilt first, and then converted as a migration, which leaves the reserve free. The request still reserves nothing, so it can wait for space.

**Test.** `test_repair_precedes_a_requested_conversion`, and the scenario `two_failures_during_a_requested_conversion`.

**Cost.** One more fragment is written for each such extent.
