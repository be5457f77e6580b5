# The map service continued from copies if its leader was not one of them

**Found by** the developers, in a review.

**Symptom.** Three members returned on old copies, beside two that had been stopped since the copies were taken. If one of
those two became the leader, `server continue-without` accepted the old map.

**Cause.** The leader checked only its own directory.

**Fix.** It asks every member.

**Test.** `test_three_outdated_servers_start_first[3]`, which failed 1 of 6 runs without the fix.

**Cost.** One member on a copy makes the command need `--accept-stale-data` while the service waits for storage servers.
