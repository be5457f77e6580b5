# A restarted map member could not decode an entry

**Found by:** 1 of 20 runs of `member_restarts::suggested_command_continues_without_a_member_that_rejoins_later`.

**Symptom:** All members of a new cluster were killed, and the service continued without `map-4`. At its start, that
member exited with `BadOption` while it applied entry 7 of term 1. The other four had started normally.

**Cause:** very probably a build that replaced the executable during the test, and added a stored field to the unreleased
version 3. A member that ran `10c22e3` and restarts with a later build exits with the same error. With an unchanged executable,
the test passed 40 of 40 runs.
