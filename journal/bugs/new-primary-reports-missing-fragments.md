# A replacement made `status` report missing fragments

**Found by** a model tester, at the start of a replacement on 60 servers.

**Symptom.** `fragments_missing` appeared for a few seconds, with no server down. All data was intact.

**Cause.** A fragment whose holder has restarted since its receipt counts only once the holder has listed it. Only the primary knew that, in its memory. Every new primary therefore
distrusted all fragments from before any earlier restart, however long ago. That run had had a power loss in the step before.

On 12 servers, 4 of 23 calls of `status` showed it after one earlier restart, and none of 49 without.

**Fix.** From feature version 5, the map's row of a server names the incarnation that all groups have confirmed. The leader knew that already, for `remove --lost`.

**Wrong guess.** The earlier explanation was that false verdicts made fragments unreachable. That happens too, but not without an exclusion.

**Test.** The scenario `new_primary_after_a_holder_restart`. It then restarts the holder with an old disk, which must still be noticed.

**Cost.** One more revision of the server table after restarts, without an epoch. A server that last restarted before version 5 is not confirmed this way until its next restart.
