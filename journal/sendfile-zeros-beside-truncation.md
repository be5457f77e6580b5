# `sendfile` rarely returns zeros beside another mount's truncation (open)

**Found by** repeated runs of the regression case `false_zeros_beside_truncation`.

**Symptom.** On an overloaded machine, the case failed in 1 of 62 runs, and in 1 of 60 on the earlier commit `2aa85e4`.

**Cause.** Not found. The mount drops the last page before it lowers the kernel's size, so that the kernel cannot clear a page
that is in a pipe. Some order of the calls still escapes that.

**Test.** That case, with its assertions unchanged, is an expected failure.
