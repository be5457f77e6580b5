# A plain io_uring write failed because of an append to another file

**Found by** CI: `callers::promises_hold_on_a_default_mount` got an error from a write, in two runs beside other tests.

**Cause.** The mount recognized a plain write only if no submission entry of the process had `RWF_APPEND`, for any file. Another
test in the same process submits one. That link is from reading the code: the failed runs did not print their error, and the test
passed in each run without that neighbour.

**Fix.** Only the entries of the request's file, and those of registered files, count.

**Test.** `tests/regressions/io_uring/test_append_to_other_file.py`.
