# Failing simulator seeds about space

These seeds replay only at `75473a1`. The causes are read from their logs. None is fixed, and none has a directed scenario.

| Seeds | Cause |
|---|---|
| `random_faults` 41991, 51231, 68590 | The only group moves to a small server that holds fragments, and fills it before the backfill ends. Converting the extents that it lacks needs more space there than their fragments free, so a write gets `ENOSPC` after 60 s. The check compares only the bytes copied so far with those that must fit, so the error is probably justified, though late |
| `random_faults` 1225 | Full servers are each other's new members. Each keeps its former copies until another has finished copying, so the migration stalls while other servers have space, and writes fail after 60 s |
| `checkpoint_that_fills_the_pool` 37 | Writes wait for conversions. They count as client load, which holds back the paced reads of those conversions |

For seed 1225, a full member that is incomplete would have to be replaced like a full new one. That needs hysteresis, or
groups move back and forth in a nearly full pool; it was not attempted.

For seed 37, `25fc721` was applied again. Both `checkpoint_that_fills_the_pool` and `unequal_servers` pass seeds 0 to 39 without
it, so no test shows a gain. The `ENOSPC` for which it was reverted is unexplained, so it stays out.
