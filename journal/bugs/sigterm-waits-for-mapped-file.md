# `SIGTERM` saved nothing while a mapped file waited for a paused mount

**Found by** a model tester.

**Symptom.** An `ftruncate` of a mapped file waited for a paused mount. After `SIGTERM`, and `SIGKILL` 30 s later, an unrelated file had lost its returned writes.

**Cause.** The mount dropped all pages before it closed the client, and those of that file waited for the truncation.

**Fix.** It saves all open files concurrently, every 0.5 s, while it drops the pages. One sequential pass stopped at a file that the paused mount had open, and missed later writes. Its end still waits for the paused mount's eviction.

**Tests.** `test_sigterm_saves_beside_a_blocked_truncation_of_a_mapped_file`.
