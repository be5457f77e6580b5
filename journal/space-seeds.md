# Failing seeds whose checks were wrong

These seeds of `random_faults` replay only at `75473a1`.

| Seeds | Cause | New check |
|---|---|---|
| 41991, 51231, 68590 | A group moves to a server that cannot hold it, so `ENOSPC` is right. The check counted only the bytes copied so far. With the missing ones, the servers needed 6.9, 7.8 and 12.3 MB, where 6.2, 4.2 and 6.3 MB must fit | It adds the listed bytes that the member lacks |
| 88926 | A server restarts while its reads fail, cannot verify its newest payloads, and rightly reports itself as incomplete. The check took that for an early release | It excuses only a member whose reads have failed, once a start has found payloads missing |

With the new checks applied to that commit, the seeds replay unchanged, and pass.

`failure_in_a_well_filled_pool` keeps 64 MiB per server. With 32 MiB, repair leaves 2.7 MB, and the workloads write most of
that before the scenario's own write, also without coding.
At 32 MiB, 1 of 12 seeds gets that `ENOSPC`. `failure_in_a_small_used_pool` has 32 MiB and the workloads, but pauses them
during the repair. Its seeds 0 to 59 pass, so repair does not take that space.

A reviewer found the excuse for seed 88926 too wide: it covered every group of any server whose reads had ever failed, once any
server had missed a payload. It now covers only the groups whose payloads that server has failed to verify, in a start that saw a
disk error. The earlier check cannot return, because such a member is rightly incomplete.
