# Two snapshots of a clean shutdown lost changes while two members were missing

**Found by** a review; it was a known issue.

**Symptom.** Member E is down. A and B restart, and A to D confirm a change while the map service is down. A and B return on snapshots of
their shutdown, with E. The service continued without the change, and without a command.

**Cause.** [The witness](../design/metadata-witness.md) need not know of an entry that four members have. The incarnations that expose an old
shutdown record were only on the members, and E had missed them.

**Fix.** A restarted member acknowledges nothing until all other members or the map service have stored its incarnation. A survey that
already asks the map service for the position also takes its incarnations, so A and B count as unverified, and wait for C or D.

**Rejected.** The leader could record a position after each restart, which needs no format. But it learns of a restart after the first
acknowledgement, and a new leader cannot know whether that was done, so each election during a map outage would block changes.
Recording only the starts after a clean shutdown misses a start that crashes before its record.

**Limit.** The record needs feature version 5, and the storage servers do not save it. A map service that loses its latest state at the
same time loses it too.

**Tests.** `old_state/test_snapshots_beside_two_missing_members.py`, and `tests/raft/witness.rs` of the simulator, which loses entries with
a witness that forgets.

**Cost.** While one member and the map service are both down, a second member that restarts waits for either. Changes then wait too,
as they did while that member was down. Version 5 adds two methods, and one field of the map service's state.
