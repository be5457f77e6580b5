# A page read hung if `/proc` belonged to another PID namespace

**Found by** an independent model tester.

**Symptom.** On a mount under `unshare --pid` without `--mount-proc`, a `sendfile` after a small write never returned.

**Cause.** The read raises the kernel's size, and waits until that notification has ended or is blocked by the read's own page. It looked
for the notifying thread in `/proc` by its ID in the mount's namespace.

**Fix.** The mount's own threads take their IDs from `/proc/thread-self`, also for the search for dirty pages.

**Test.** `tests/regressions/kernel_cache/test_page_read_hangs_with_foreign_proc.py`.
