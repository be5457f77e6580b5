# The commit of hard-linked files stopped the metadata service

**Found by** a model tester.

**Symptom.** A checkpoint had 300 files with 64 names each, 100 levels deep. Its commit did not end in 120 s, and other mounts' calls waited for over 66 s.

**Cause.** For each name of each entry, the check walked to the root, under the state's lock.

**Fix.** It uses the cached marks of the checked trees.

**Tests.** `commands/test_commit_of_hard_links.py`, and a unit test with nested checks.

**Open.** The sweep after `remove-tree` resolves the quota of each remaining name without a shared cache. At a depth of 20,000, it delayed another mount for 14 s in one run. It has no test.
