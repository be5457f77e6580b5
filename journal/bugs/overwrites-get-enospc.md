# Overwrites of coded data got `ENOSPC` although they fitted

**Found by** a model tester.

**Symptom.** After 21 to 159 overwrites in a pool with room for ten more files.

**Cause.** A holder sent an inventory when it became full, and then every 10 s, and writes waited only for the first. A holder that stayed nearly full kept the fragments of later overwrites.

**Fix.** A write that does not fit waits for an inventory of all fragments that has started during its shortage.

**Test.** `test_overwrites_of_coded_data_fit`, which can miss the race without the fix.

**Cost.** One inventory before each shortage's first `ENOSPC`.
