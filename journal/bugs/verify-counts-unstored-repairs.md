# `verify` counted repairs that were not stored

**Found by** a model tester.

**Symptom.** It reported three valid copies while a third of the files could not be read from a server whose remaining disk was full.

**Cause.** A repair returns the other servers' bytes also if it cannot store them, and `verify` hashed those.

**Fix.** It reads the stored range again after a repair, and counts the extent as corrupt if that fails.

**Test.** `disks/test_verify_beside_an_unfinished_repair.py`.

**Cost.** One more read for each repaired extent.
