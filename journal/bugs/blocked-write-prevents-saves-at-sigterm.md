# One blocked write kept `SIGTERM` from saving any file

**Found by** a model tester. It was a regression of [the wait for running writes](sigterm-discards-returned-writes.md), and was never released.

**Symptom.** A write waited for a paused mount when its own mount got `SIGTERM`. A `SIGKILL` 15 s later left 0 of 100,000 bytes of an unrelated
file. Without unsaved writes, the mount exited after 5 s, blamed the metadata service, and left its session until the eviction.

**Cause.** `Client::close` waited for all running changes before it saved, and the timeout of `close_within` ran during that wait.

**Fix.** The close saves during the wait, and again after it. The wait ends 5 s after the first save. It then sets a flag that fails each
change that ends later, so the second save covers every confirmed one. `close_within` adds those 5 s to its timeout while a change is running.
Withdrawing the running calls at once was rejected: it would also fail writes that are about to succeed.

**Test.** `test_sigterm_saves_and_ends_the_session_beside_a_blocked_write` in `client/test_end_of_mount.py`.

**Cost.** A blocked write delays the exit by 5 s. It then fails, and may have taken effect, as at a crash.
