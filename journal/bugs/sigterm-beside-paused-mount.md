# `SIGTERM` beside a paused mount left the session to time out

**Found by** a model tester's reading, and then reproduced.

**Symptom.** A mount had written to a file that a paused mount had open, and got `SIGTERM`. It exited after 5 s without ending its session. All of its other
open files then stayed blocked until its own eviction.

**Cause.** The close announced each save before it ended the session, and the announcement waited for the paused mount. The mount took that wait for an unreachable service.

**Fix.** The close saves and commits all files, gives the announcements 2 s, and ends the session. `Client::close` still returns only after the announcements, which
need no session. A mount exits 5 s after its last save, and the leader delivers the queued notification when the other mount resumes.

**Test.** `test_sigterm_ends_the_session_although_a_paused_mount_shares_a_written_file` in `tests/regressions/overload/test_paused_mounts.py`.

**Cost.** The session's locks can end before the paused mount's kernel has the size of those writes, as after a crash. No `fsync` or `close` has confirmed them.
