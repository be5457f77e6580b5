# The order of writes and explicit times

## Problem

On real machines, 1 of 3,023 calls on a file that two mounts wrote was wrong: `pwrite` and then `futimens` left the time
of the write. A client timestamps each write with its estimate of the service's clock. The service compared that timestamp with
its own clock at the `futimens`, so the result depended on the estimate.

A simulator workload in which programs take turns to write and to set the time reproduced it in 6 of 300 seeds. Reading
the code then showed four causes; with all fixed, 0 of 600 seeds fail.

| Cause | Effect |
|---|---|
| The estimate only rose, unless it was 10 s ahead, and clients copied it from each other through change times | A client's clock that runs 20 ppm fast gains a round trip within a minute, and its timestamps then outlive a `futimens` |
| A writer did not learn of another client's `futimens` | After a step of the service's clock, its later writes did not replace the explicit time |
| `futimens` kept a change time that was ahead of the service's clock | The next open accepted the equal timestamp that the storage servers still had |
| `link`, `rename` and extended attributes could lower the change time | The same, and the writer took new replies for old ones |

## Options

| Option | Result |
|---|---|
| Commit the caller's writes before the call | The first guess. It orders only the writes of the same mount |
| Ask the storage servers for their latest timestamp | It orders earlier writes, but later ones still need the writer's clock |
| Store the limit in every group, as a truncation does | Correct without asking a client, but 8,192 replicated writes per call |
| Exchange timestamps with the writers, before and after the commit | Chosen |

One exchange is not enough. If it precedes the commit, a write that is committed in between raises the limit above the
one that the writers have learned. The exchanges cost nothing when the caller is the only writer, because its timestamp is in
the request; that covers `tar`, `cp -p` and `touch`. Concurrent calls share the exchanges, so 6,000 ranks that all set the
time do not send 36 million notifications. The price is that a paused writer delays the call until its eviction, as it
already did with a lease.

Each renewal now also bounds the estimate from above: the service read its clock no earlier than the sending of the request
plus the time for which it held it. The error stays within one round trip.

## Delayed replies

A model tester delayed the service's replies to one mount by 0.5 s. Its estimate is a lower bound, so it lagged by that much, and its
writes left `st_mtime` at another mount's earlier write. A client now uses its own wall clock whenever that lies between the two bounds.
The upper bound comes from the quickest renewal, so that a slow one does not admit a clock that is ahead. It costs no message.
The test is `tests/regressions/client/test_mtime_stays_at_earlier_write.py`.

## What remains

Two writes of different mounts are ordered by their timestamps. If they are closer than both a round trip and the error of the mounts' clocks, or the service's
clock steps between them, `st_mtime` can stay at the earlier one. An exact order would need a message per write.
The expected failure is `mtime_with_unsynchronized_clocks`.
