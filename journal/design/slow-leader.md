# Creates beside a slow leader

## Problem

With 6,000 mounts and 32 ranks each, [a checkpoint did not finish in 50 s](time-profile.md), and the leader received 6.9 requests
per file. Through 32 mounts on one machine it received 1.2. The leader's busiest thread was 18% busy, and its network was full.

One mount behind a proxy that delays each request by 0.3 s shows the same: 128 ranks sent 827 requests and took 147 s.
`tests/regressions/client/test_creates_beside_slow_leader.py` is that experiment. A slow leader thus caused more requests, which kept it slow.

## Causes

I found these by reading the code, and changed them together. The request counts separate the first two.

| Cause | Requests of the 128 ranks | Change |
|---|---|---|
| A rank looks its whole path up before the kernel locks the directory. That result expired 1 s after its query began. The first creates hold the lock for a few round trips, so all other results expired. Each rank then asked for the directory and the name under the lock, where nothing can be batched | 253 for attributes, 126 lookups | The lifetime starts when the result arrives. The missing name of a create stays valid for 60 s, because the commit checks it again |
| A change must be proposed within 0.5 s. Each call started with that timeout, and doubled it after a refusal | Part of the 443 mutations | It started at four recent round trips, up to 4 s. That was [taken back](../bugs/killed-change-has-long-deadline.md) |
| A mount defers creates only after it has seen its kernel check a new file, and that had to happen within 10 ms. On a busy machine, creates therefore kept the lock during their commits | Not measured | No time limit |
| Four batches of mutations and four lookups in flight per mount are 48,000 messages in the leader's queue | Not measured alone | One of each from a round trip of 50 ms on |
| After `stat` of the new directory, the first create recalls thousands of leases. For up to 0.5 s the leader refuses each create of a batch, and each was then sent alone | The simulator's `concurrent_creates_during_a_recall` | One create per directory waits at the leader. The others wait for it, and join a batch again |
| The opens of a restart were never batched | Not measured | Read-only opens join batches |

The round trip is the shorter of the last two that did not overlap, so one pause or election changes nothing. A longer
deadline lets a killed caller wait longer, but only if the leader was already that slow.

## Result

| 128 ranks of one mount, 0.3 s per request | Requests | Seconds |
|---|---|---|
| Before; one run | 827 | 147 |
| After, still with four separate lookups; 21 runs, of which one was timed | 25 to 34 | 6.2 |
| With one separate lookup; 6 runs | 20 to 26 | |

With 6,000 mounts of 32 ranks on 235 machines, 192,000 files were open after 12 s in one run, and a second run did not finish. See [the profile](time-profile.md#the-third-table).

With a fast leader, the [rates](metadata-throughput.md#third-round-the-apply-thread-and-the-latency-of-one-file) did not change measurably.

## Options that were not built

| Option | Reason |
|---|---|
| The leader holds a batch during the recall of a directory | The batch's other mutations would wait, and the confirmation of a recall can need one of them |
| Renewals carry the leader's clock | The client allows 1% for drift, so the first changes after 50 s without a refusal expire once. They share a few messages, and need no commit |
| Reserve inode IDs when the mount starts | It saves one round trip under the lock for each 4,096 files |
