# A restarted map member could not decode an entry

**Found by:** 1 of 20 runs of `member_restarts::suggested_command_continues_without_a_member_that_rejoins_later`.

**Symptom:** All members of a new cluster were killed, and the service continued without `map-4`. At its start, that
member exited with `BadOption` while it applied entry 7 of term 1. The other four had started normally.

**Cause:** unknown. It is not fixed, and no case reproduces it reliably.
