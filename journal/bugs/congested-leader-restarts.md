# A metadata leader with a full link began to serve again and again

**Found by** a model tester, with 6,000 mounts: a member began to serve as the leader eight times in 75 s.

**Symptom.** With 300 library clients and members' links of 5 Mbit/s, that happened 11 to 16 times in a minute. Some runs then answered no request for 25 s or more.

**Cause.** Raft has its own connections and thread, but its packets share the link's queue with the clients'.

- openraft refuses a write while the majority's last acknowledged message is older than 0.9 s. The proposer took that for the end of the leadership.
- A heartbeat timed out after 0.9 s, and its late reply was discarded. The leader gave up after 1.8 s without an acknowledgement.

Each time, all clients got `NotLeader` and sent their batches again, which kept the queue full.

**Fix.** Writes wait, in their order, until openraft accepts them. Clients get no replies meanwhile, so the queue drains. The timeouts of Raft's calls and of the
quorum grow with the kernel's round trip, and a heartbeat that waits in the network is repeated at the usual interval.

**Wrong guess.** I expected elections by the followers. The logs showed mostly the same term, which the leader left and resumed. Longer timeouts alone made
it worse: the member stayed the Raft leader, and restarted its service every 150 ms.

**Test.** `leader_behind_a_queue_refuses_no_write` in the simulator's `raft` tests. The simulator has no kernel round trip, so no test of the repository covers the longer timeouts of Raft.

**Cost.** A leader that loses its majority refuses writes after 1.8 s instead of 0.9 s. On a congested link, it gives up as much as 15 s later. Followers elect as before.
