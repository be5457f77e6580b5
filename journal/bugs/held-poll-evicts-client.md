# A poll that waited for a slow commit evicted its running client

**Found by** a model developer, on links of 5 Mbit/s. No release had it.

**Symptom.** In two of three runs, 3 and 7 of 300 running clients were evicted.

**Cause.** Two new mechanisms met. The leader holds a poll until it has committed the end of the session's silence. With commits of over 3 s, that wait was
recorded as a new silence, which never ended. A repeated poll would have ended it, but [clients no longer repeat an unanswered request](metadata-queue-stops-progress.md).

**Fix.** A held poll counts as contact.

**Test.** `test_held_poll_does_not_evict_a_running_mount`.

**Cost.** The timeout of a client that dies during that wait starts up to two commits later.
