# A removed tree reappeared

**Found by** a model tester.

**Symptom.** After `cp -al a b`, `remove-tree a` and `chattr -R +i b`, `a` returned with some of its files.

**Cause.** The sweep judged each file when it reached it, and a file with another name can change after the removal.

**Fix.** From feature version 5, a change of a file's flag or owner during a removal gets an ID from the namespace's counter. The sweep ignores protections with an ID above that of its removal.

**Rejected.** Comparing the change time with the time of the removal would trust wall clocks.

**Test.** `protection_through_another_name_after_the_removal_does_not_return_the_tree`.

**Cost.** One byte in each inode.
