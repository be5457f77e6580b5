# Dead clients

## Problem

A dead or stalled client must delay others by at most one session timeout, and only in what needs it. It did more in four ways:
[stalled requests](../bugs/stalled-requests-beside-renewals.md), [leader changes](../bugs/leader-change-restarts-timeout.md),
[many open files](../bugs/trims-block-files-after-eviction.md) and [saves of a shared file](../bugs/saves-wait-for-dead-mount.md).

## Stalled requests

| Option | Result |
|---|---|
| Send lease returns on the renewals' connection | Not built. A return can wait for an earlier request on the stalled connection, and thousands of returns would delay the renewals again |
| The client stops renewing when its requests get no replies | Not built. It cannot tell whether anybody waits for it, so it would lose its unsaved writes behind every long queue |
| A timeout for each recall | Not built. Saving a large buffer, or a guard of the library, can take longer |
| The leader probes the sessions that others wait for | Chosen |

The probe is a size query for the root directory, which clients of all releases answer at once. It needs no new message. Any mutation or leased query also counts as an answer.

## Timeouts across leaders

| Option | Result |
|---|---|
| Replicate every renewal | Not built: 3,000 changes per second for 6,000 idle mounts |
| A new leader waits only for the leases, 20 s | Not built. Changes every 20 s would still prevent the eviction, and it takes the page guard's margin away |
| Replicate the silence of overdue sessions | Chosen |

A recorded silence is a lower bound of the time since the last renewal, as long as no renewal is answered while it exists. The poll therefore waits for the commit that clears it.
One task proposes both kinds of record, so they cannot overtake each other. Only elapsed times are stored, so no two clocks are compared.

## Releases and trims

A release names its files, so the leader chooses their order and the state needs no new phase. A new leader asks the map service again, which is idempotent.
A file is *awaited* if a task of the leader waits on one of its topics.

A search costs each server one reply for each of its groups, whatever the number of files. It now covers 4,096 files, limited to 8,192 stripes so that an awaited file waits little.
Smaller batches of files that nobody waits for are held for up to 10 s. That saves searches while a job's sessions time out, and the trims of files that are deleted meanwhile.
It also keeps the case with 2,049 files meaningful, whose trims would otherwise all end before it can count them.

Four mounts die with 64,000 saved files of 512 bytes open, on six servers. These are development builds on tmpfs, run alternately at load averages of 90 to 540.
The times count from the eviction, and the calls use the newest files.

| Measure | Before | After | The change that it shows |
|---|---|---|---|
| `stat` | 27, 41, 46 s | 0.14, 0.26, 0.10 s | It needs no trim |
| Open and read | 27, 41, 46 s | 0.28, 0.95, 0.61 s | Awaited files first |
| Open with `O_TRUNC`, and write | 27, 41, 46 s | 0.31, 1.02, 0.67 s | The same |
| All but the last 4,096 trims | 34, 41, 46 s | 6.6, 6.5, 4.2 s | Larger searches |
| Longest unrelated `mkdir` and `rmdir` | 0.99, 1.44, 0.78 s | 0.28, 0.29, 0.13 s | Bounded releases |

With 192,000 files, in one run, the calls took at most 0.9 s, the trims 17.5 s and the unrelated calls 0.26 s. That is 11,000 trims per second. 768,000 files were not measured.

Skipping the groups that store nothing beyond the committed size would save the trims' records too. It was not built: a primary can have applied a truncation that its group has not saved.

## Saves beside a dead mount

A mount's kernel uses its size of an open file without a request, so a save that changes the size needs each mount's confirmation or its eviction.

| Option | Result |
|---|---|
| Skip a mount that has known the size since its open | Chosen |
| Record the size of the open's reply | Not built, because it is unsafe. A delayed copy of the request would record a size that the client never gets |
| Skip mounts whose descriptors only write | Not built. The kernel's size is the offset of an `RWF_APPEND` that the mount cannot recognize. After a pause, that append could land in a hole below saved data |
| Stop waiting when the mount's leases have expired | Not built. A timeout would stand in for the confirmation |

The third option is what a checkpoint without a preset size needs. It could be made safe with a third access mode for handles, and a check of the saved size before a mount's first possible append.
