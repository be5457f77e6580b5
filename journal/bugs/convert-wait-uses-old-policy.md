# `coding convert --wait` trusted an old policy

**Found by** a model tester.

**Symptom.** It returned at once for files that had just left the policy `coded`.

**Cause.** Reports omitted the extents whose cached policy was `coded`, and the cache was up to a second old.

**Fix.** Each answer carries the last request that preceded its question. A file is exempt only by an answer that has followed the current request.

**Attempts.** Comparing policy revisions would let every later change of a policy make the request incomplete again.

**Test.** `test_conversion_waits_for_files_that_have_just_left_the_policy`.

**Cost.** Each request polls the policy of every such file once, at 2,048 files per second and primary.
