# An idle status page did not learn new members

**Found by** a model tester.

**Symptom.** After all members were replaced between two page loads, `epochfs web` reported no leader until its restart.

**Cause.** A process follows the members only after its first call, and it asked only its last leader.

**Fix.** The page calls both services at its start, and [asks all known members](quick-move-disconnects-processes.md) once that leader is gone.

**Test.** `services/test_moved_members_stay_known.py`.

**Cost.** One query of each service every 3 s.
