# A former member made processes forget the current ones

**Found by** a model tester.

**Symptom.** A replaced member booted with its old directory. At the next election, all mounts and servers lost the service for good.

**Cause.** Every redirect replaced the learned addresses. The former member's list had only stopped nodes.

**Fix.** A reply only adds addresses. The one exception is the list of the member that has answered a call as the leader, and still lists itself.

**Rejected.** Ordering the lists by the log ID of their membership would change a message of every call, and fail after a restore. Trusting any
reply that names a leader fails too, because a removed follower keeps naming its last one.

**Tests.** `former_member_does_not_hide_a_learned_one` in `epochfs-transport`, and `services/test_moved_members_stay_known.py`.

**Cost.** A process can keep the addresses of former members until its next search for the leader.
