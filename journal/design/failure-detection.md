# Failure detection under overload

## Problem

A false verdict loses no data, but it reconfigures thousands of groups on a pool that is already overloaded.
[scale.md](scale.md) has the first round. What remained:

| Symptom | Cause |
|---|---|
| 11 of 120 servers on one machine, and 6 of 300 on 20 machines, were partitioned at the start | All peers shook hands at once. A ping was dropped after 1 s, so a peer that answered each one after 1.2 s never answered. The guard against overload began only at a tenth of the pool |
| Three new servers of 300 were slow, and 1.37x the planned bytes moved | The test was "high latency while the pool's rate is low". That describes a healthy server that works alone at the end of a checkpoint |
| The 16 servers of a starved host were excluded and readmitted for minutes, and 69 GB moved for a plan of 13 GB | A fixed timeout, a return after at most 16 s, and no repair delay for slow or partitioned servers |

## What changed

| Change | Reason |
|---|---|
| A ping is reported after 1 s, but stays open, and its answer withdraws the report | A partition now needs 3 s without any answer |
| The partition timeout is 2 s for each failure domain with a current or recently withdrawn complaint | A partition has one cause. Overload produces unrelated complaints that come and go |
| The silence timeout is 6 times the recent lateness of the server's heartbeats, of the pool's upper decile, or of the leader's own loop | It stays at 1.6 s while nothing is more than 270 ms late |
| A silent server that still syncs its peers' records gets 10 s | Only its path to the leader is broken |
| A slow verdict needs a low rate of that server, against the others' current or peak rate | A server that works at full speed is never slow, however long its queue |
| After a second fault, a server is `unstable`: up, a source for copies, but without groups | Keeping it down, as before, also hid its copies |
| The repair delay runs from the start of any exclusion, and a slow server is first tried again before it ends | One wrong verdict now copies only what was written meanwhile |

These landed together and were not measured apart, except for the leader's lateness.

## Measurements

120 servers started on two cores of a busy machine, and then wrote three checkpoints:

| Detector | Runs | Servers marked down, at least | Partitioned or slow |
|---|---|---|---|
| All of the above, without the leader's lateness and with the pool's upper quartile | 3 | 8, 1, 9 | 0 |
| Final | 3 | 0, 0, 0 | 0 |

The first detector has no row, because a handshake became six times cheaper in between. With the expensive handshake and
four quiet cores, it needed 80 and 91 s for this start and excluded nobody, so I did not reproduce its 11. In the same
set-up the intermediate version's `local up` failed twice, after 44 and 50 s, once with 8 servers down. I had discarded
its error message. With the cheap handshake, all nine starts on two or three cores succeeded, in 20 to 44 s.

A starved host was imitated by stopping two of 15 servers for 0.3 to 2.5 s at a time, 40% of the time, for 100 s of the
cycle. Each detector ran once:

| Detector | Exclusions | Epochs | Bytes copied | Longest stall |
|---|---|---|---|---|
| First | 12 | 66 | 575 MB | 1.8 s |
| Final | 2 | 17 | 62 MB | 2.5 s |

The last column is the price: once a server's pauses are known, writes to its groups wait for them.

## Wrong guesses

- I first counted every repeated outage as lateness. The third 10 s partition of one server then stalled writes for 4.2 s
  instead of 1.2 s. Only gaps of at most 5 s count now.
- The detector's clock skips the leader's own pauses, so that they are not the servers' silence. I overlooked that this
  also removes them from the measured lateness.
- Peers reported their mean latency, with overdue records counted at their age. For a server at a tenth of the speed, that
  swung between 230 and 1,050 ms, around the outlier threshold, and one verdict took 7 s. They now report the maximum.

## Packet loss in a large pool

With 300 servers and 6,000 mounts on 235 machines, a checkpoint without any fault passed 70 to 120 epochs, and so did a plain TCP
load. Many were pairs of `down` and `healthy` within a second. TCP doubles its timeout after each loss, so a few heartbeats are
very late while nine servers in ten are punctual, and the upper decile stayed low. For 12 servers, that decile is the third latest
server. The pool's lateness is now at least that of the third latest failure domain, whatever its size. One or two starved racks
therefore change nothing, and a real failure under such congestion is detected later, after at most 10 s.

Only a unit test shows this. The run on separate machines was not repeated with this change alone, and its `slow` verdicts were not
examined: some of those hosts had lost half of their processor time.

## Not built

A timeout that grows with the number of silent servers would also delay the detection of a failed rack, wherever racks are
not configured. A check of each server's own event loop was unnecessary: withdrawn complaints carry the same information.
