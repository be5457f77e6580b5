# `disk drain --wait` succeeded with data left

**Found by** a model tester.

**Symptom.** It exited with 0 when the draining disk failed, with 28 MiB only on that disk.

**Cause.** It waited for the states `draining` and `retired`, and not for `failed`.

**Fix.** It waits while a disk is draining, or a failed or retired one stores anything.

**Test.** `disks/test_disk_fails_during_its_drain.py`.

**Cost.** None.
