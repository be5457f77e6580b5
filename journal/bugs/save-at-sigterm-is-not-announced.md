# A save at `SIGTERM` beside a paused mount is not announced (open)

**Found by** a model tester.

**Symptom.** A third mount's `sendfile` still ended at the older size, while `pread` returned the saved bytes. No `fsync` or `close` had returned for them.

**Cause,** from the code. The announcement of `Session::close` waits for the mutex of an earlier one, which waits for the paused mount. The process exits first.

**Test.** None yet.
