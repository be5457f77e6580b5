# A killed caller's change could take effect for 4 s

**Found by** a model developer, who had weakened the promise to [save requests beside a slow leader](../design/slow-leader.md).

**Symptom.** After two round trips of a second, the leader accepted a change that was up to 4 s old. The exit of a killed process, or the drop of a library call, could wait that long.

**Cause.** The deadline started at four round trips, because it began before the change waited for its batch. A slow commit also lengthened it, although the leader had proposed in time.

**Fix.** The deadline starts when the change is sent, and is 0.5 s. A change whose caller is killed in the client's queue is never sent. As in release 0.4.0,
the time is longer only after the leader has refused a change as too late. The client's other changes then start with two round trips, until one is below 250 ms.

A fixed bound is impossible: a request that is in the network for longer than 0.5 s would never be accepted. The change still never follows the exit, which waits for the deadline.

**Tests.** `slow_round_trips_do_not_lengthen_the_deadline_of_a_change` in the client, and the unit tests of `round_trips.rs`.

**Cost.** When the path becomes slower than 0.5 s, the changes of one or two round trips expire and are sent again.
