# Overload excluded healthy servers, and kept changing the map

**Found by** a model tester.

**Symptom.** With saturated links or processors, healthy servers became `partitioned`, `slow` or `stalled`, and then `unstable` for minutes. Each verdict took up to 26 epochs.

**Cause.** The detector saw only late pings and low rates. Late pings also aborted transfers, whose repetitions added load. A coordinator's activations each waited for the previous epoch.

**Fix.** Heartbeats report each server's own queues, which postpone verdicts, and epochs have a bounded rate. [The design](../design/damped-verdicts.md) has the failed attempts and the costs.

**Tests.** The detector's tests with `saturated` or `starved` servers; the scenarios `writes_behind_a_long_input_queue`, `cut_off_member_behind_saturated_links` and
`drain_with_uneven_coordinators`; and the fault test's `congest-links`.
