# `sendfile` rarely returns zeros beside another mount's truncation (open)

**Found by** repeated runs of the regression case `false_zeros_beside_truncation`.

**Symptom.** On an overloaded machine, the case failed in 1 of 62 runs, and in 1 of 60 on the earlier commit `2aa85e4`.

**Cause.** Not found. The mount drops the last page before it lowers the kernel's size, so that the kernel cannot clear a page
that is in a pipe. Some order of the calls still escapes that.

**Test.** That case, with its assertions unchanged, is an expected failure.

**Failed attempt.** With random threads of the reading mount paused through `ptrace` for 5 to 300 ms, 1 of 228 rounds had zeros.
They started at the size of the *previous* round, and ended with that page. I closed three gaps, and still got 1 of 1,209 rounds
with the same pattern, so I kept none of these changes:

- A `stat` that has waited 250 ms for the reduction replies with the lower size, although the last page may be cached.
- The last page is dropped only once, although the file can shrink again during the attempts.
- `record_reduction` can record a lower size than the kernel has adopted.

An untested guess: the `statx` that lowers the size clears the page only after it has waited for the later pages. The mount does
not wait for that call, so the file can have grown again by then.
