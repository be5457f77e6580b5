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
