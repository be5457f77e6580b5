# What the map service's log carries

## Problem

Every member applied each command itself, including the planner, the choice of substitutes and the choice of coordinators.
Two versions of any of them in a rolling upgrade would have left the members with different maps under the same epoch.
I found no way for the service to notice that.

## Options

| Option | Assessment |
|---|---|
| A planner version in each command, and all old planners kept | Every later fix must preserve the old behaviour beside it |
| The leader plans, and the command carries the targets | The other rules would still run on every member |
| The leader applies the command to a copy, and the log carries the changed rows | Chosen. Members only store rows, so only the format must agree |

Only the last was built. An update names the state that it was computed from, and is ignored on any other; its callers
then retry. An update without a change is committed too, so that a refusal rests on the current state. One task computes
the updates, and all waiting commands share one.

A change of all 65,536 groups can exceed Raft's 4 MiB entry, so an update may span several entries and takes effect with
the last. That also removed the size limits of restores, session lists and progress reports.

## Cost

The leader copies and compares the state once more for each commit. [docs/operators/scale.md](../../docs/operators/scale.md) has the time of a
change with 1,000 servers; it was 33 to 56 ms before.
