# Reservations of copies overfilled the servers after a change of the pool

**Found by** a model tester.

**Symptom.** Two larger servers stalled a pool that was 57% full. `remove --lost` of one of twelve converted data under the policy `coded`, and writes got `ENOSPC`.

**Cause.** With too unequal servers or under ten domains, every server reserved three copies, whether or not they fitted. With eleven, it reserved them if they fitted without its fragments, and was then full.

**Fix.** A server reserves copies only if they fit beside its fragments. While it, or another server of a pool with at least ten domains, reserves none, they must also leave its repair reserve free.

**Attempts.** The first fix applied that margin only to a server's own previous mode. The old servers then stayed usable, but the new ones filled up with the reservations of the groups that they received, and writes still failed. Following the other servers in any pool was rejected: one failed disk could then end the reservations of a small pool, in which every repair needs copies. Each server still decides for itself, so `df` can shrink when servers return to reserving.

**Test.** `test_larger_servers_add_space`, `test_removal_of_a_lost_server_converts_no_data_under_the_policy`, and the scenario `larger_servers_in_a_pool_of_fragments`.

**Cost.** In such a pool, the reserve is that of equal servers, and may not hold the data of the two largest.
