# `sendfile` rarely returned zeros beside another mount's truncation

**Found by** repeated runs of the regression case `false_zeros_beside_truncation`.

**Symptom.** On an overloaded machine, the case failed in 1 of 62 runs. The zeros started at the size of the *previous* round, and
ended with that page.

**Cause and fix.** The `statx` that had lowered the size [cleared a page after the next growth](mapped-header-clears-saved-tail.md).

**Failed attempt.** Dropping the last page before each attempt to lower the size, and two similar changes, still left 1 of 1,209 rounds
with zeros while random threads of the mount were paused.

**Test.** That case. Its variant with stores keeps the page's lock busy, and failed in 2 of 3 runs without the fix.
