# The protocol model

The problem: the servers refine the first design in ways that no model had checked. Session bounds live only in the
primary's memory, a member keeps its own prefix of a tail, activation carries completeness, and restarted candidates
compare their logs among themselves.

| Option | Decision |
|---|---|
| Drive `epochfs-replication` itself | No. The simulator does that already, and most rules could not be removed without switches in production code |
| Exhaustive search | No. A search of the earlier, smaller model did not finish with two writes or with backfill |
| Random walks over a separate model | Yes. A walk takes about 0.7 ms, and removing each rule shows what the walks can reach |

The first weights were wrong. Proposals and power losses were so frequent that few changes finished, and "no violation"
meant little. Only the count of what a walk reached, and the removed rules, showed that.

| | First weights, 1,500 steps | Faults 3 to 8 times rarer, 6,000 steps |
|---|---|---|
| Activations per walk | 0.7 | 3.4 |
| Saved writes per walk | 0.35 | 2.6 |
| Walks to catch `epoch-check` | 29,038 | 34 |
| Walks to catch `report-configuration` | 3,757 | 34 |
| Walks to catch `read-confirmation` | 563 | 7,929 |
| Walks to catch `old-copy-discard` | More than 30,000 | 25,194 |

The model found no flaw in the protocol. It shows why a session bound in memory suffices: without the epoch check, a
delayed duplicate reaches a new primary that lacks the bound, and is applied twice. The check only has to compare with the
epoch of the group's configuration, which is what a queued request is held to under the group's lock.

Reading the code showed one case that the eviction property excludes. A degraded read does not reach the primary, so
a primary that is cut off can still order an evicted session's write, and later coordinate. That write was never saved,
so no promise is broken, but the next lease holder can see it appear.

## Queued writes and reads without confirmation

- Arrival and ordering of a write are separate steps now. The check at arrival is not a rule that can be removed: the one
  at ordering, against the group's own epoch, is enough for safety. The arrival check only makes clients learn the map.
- 300,000 walks did not need `lease-epoch` at first. The read required every attempted write to be saved, and servers
  applied the map too often to miss a whole change. A server that learns no map, and a read that depends only on the
  saved writes, find it in 7,607.
- That search found a violation with all rules, in 1 of 171,447 walks: an isolated primary ordered an evicted session's
  write after a degraded read. The model had counted that read as one of the lease's next holder. The metadata service
  passes the lease on only after a repair that needs all members, so only a confirmed read counts now.
  That was [wrong](../bugs/ended-sessions.md#an-evicted-clients-write-appeared-after-a-read-without-it): a client that shares the file needs no lease.
