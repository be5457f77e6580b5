# A member reserves a group before it copies any of it

## Problem

A former copy is released only when three members are complete. A server became a member without room to finish, filled up
with parts of many groups, and kept its own former copies until another such server finished. The simulator found that in
three seeds of `random_faults`. Three special cases in the map service each covered a part: a full server was no new member,
servers whose release was blocked were marked, and those were replaced if a third server had room for a group.

## Design

| Part | Without it |
|---|---|
| The member reserves all missing bytes of a group, or copies nothing | `exchange_of_groups_in_a_full_pool` deadlocks in 4 of 8 seeds |
| It reports a refused group, which returns to its former member or goes to a server with space | `group_that_exceeds_its_server` never ends in 5 of 8 seeds |
| The map service starts only the moves that fit by the mean group size | Not measured. Each refusal costs two configuration changes, and before version 4 nobody reports one |

Reservations are in memory, and each round of backfill computes them again from its listings. A restart or a wrong estimate
therefore ends in a refusal, and nothing can leak. A listing has at most 4,096 extents, so a larger group's size is the
difference between the source's total and the member's.

Reserving while the tail is staged, before the server is a member, was rejected. A refusal would keep the group sealed until the
next proposal, and a pool of three servers needs the member for writes anyway.

## Repair and the space for writes

Repair left 10% for writes, also where that kept data at two copies although three would fit. Letting every whole group take
that reserve would stop all writes after a failure in a pool that cannot hold the copies, and still leave it degraded. It now takes
three quarters of the reserve if that lets the server finish, and otherwise none.

That test first counted only the listed groups. But the groups of one failure activate in batches, one for each coordinator. In seed 100 of
`failure_in_a_well_filled_pool`, a server saw 8 of its 16 groups: 7.8 MB fitted in 10.9 MB, so it took 2.1 MB of its 5.3 MB reserve, and then refused
the other 8. A write got `ENOSPC` 8 s later. The exemptions for reserved and returning groups, which were the first suspects, played no part.

Each group that the server is proposed for, or could not list, now counts as the largest listed one. The map proposes all groups of a failure in one
revision, so none is missed. Waiting until all groups are listed was rejected, because one unavailable group would then stop the repair of the others.

Four of the seeds 0 to 99 still failed after that, all with the busiest workloads. Repair had left its reserve of 4.8 to 5.4 MB, and the workloads
then wrote 0.6 MB/s for 8 s. That `ENOSPC` is correct, so the scenario now accepts it if the files have grown by the reserve since the failure.

## Writes that waited for conversions without space

`failure_in_a_pool_full_of_fragments` failed in 1 to 2 of 80 seeds. A write waits while its server has fragments, because their
conversions free space. But a substitute lacks the descriptors that reserve the three copies. Writes took the space that each
conversion freed, until the remaining conversions needed more space on that server than they would free. The write then waited
60 s for an `ENOSPC` that was certain.

The primary now tells a holder in which groups all conversions of its fragments have lacked space for a second, and no write
waits for those. `failure_that_blocks_conversions` fails in 4 of 8 seeds without that. Reserving the missing descriptors
during the repair delay was rejected: a short outage would then cause `ENOSPC` in a well-filled pool.

## Failed attempts

| Attempt | Result |
|---|---|
| Reservations counted fragments as free | Refused conversions counted as blocked writes, became urgent, and took the reserve: `ENOSPC` in 5 of 8 seeds of `failure_in_a_well_filled_pool`. Such a group now waits without a reservation |
| Any group that is half present may pass the reserve | Conversions make refused groups half present: 1 of 8 seeds. The server must also have the group's oldest data |
| A conversion is blocked after three failures of its own | 500 extents needed over 10 s for that. The state is per group |
| Swapping two racks without a rate limit, as the test | It passed without reservations, because small groups finish one by one |

## Limits

A rack swap or a failure moves a group whatever the space, because shared racks are worse. If two new members of such a group
each refuse what the other has reserved, and no other server fits, the migration still waits for space. Both reserve the smallest
groups first, which makes that unlikely.
