# The measurement of a scattered file ended after 2,048 records

**Found by** a model tester, in a fix that no release has had.

**Symptom.** After the eviction of its writer, a file of 2,500 records of 512 bytes counted as 121 GB, and each write under its quota got `EDQUOT`.

**Cause.** The limit counted groups of 32 adjacent probes, of which one found data in such a file.

**Fix.** The limit counts the probes that find data, as the manual says. A group's size follows the data that the previous one has found.

**Test.** `commands/test_quota_measurements.py`.

**Cost.** A pass over a file of 65,536 scattered records takes that many groups instead of 2,048. It was not measured.
