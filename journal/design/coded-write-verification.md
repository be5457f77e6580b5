# Checking coded writes against the disks

## Problem

The simulator decided who holds saved data by searching the disks for its bytes. With coding, that search is wrong in
both directions. A member that has only a descriptor seems to have nothing. A holder seems to have a copy, and so do
both parity holders if the other data fragments are padding. A released fragment stays on the disk until its segment is
reused, so an early release would not show at all.

## Options

| Source of truth | Why not, or why |
|---|---|
| Markers that fill every fragment | Cannot see a release, and the width is not known when the marker is written. Not built |
| `ListDescriptors` and `CheckFragments` | Servers that are down, paused or not ready do not answer, and those are the cases of interest. Not built |
| Open a copy of every disk | Copies all disks twice per second, and takes virtual time, so the result is not of one instant. Not built |
| **Keep a handle to each server's store, beside the byte search** | Chosen. All indexes are read in one instant, also after a crash. The byte search still shows what is synced |

The index is the product's, so a fault in it could hide itself. The reads after two erased domains do not depend on it.
80 seeds of `random_faults` took 181 CPU seconds in the dev profile, on a loaded machine, with 3 to 12 servers.

## Directed scenarios

Random seeds rarely reach the races that the rules exist for: in 80 seeds, one refused a commit for its holder and two
for an old receipt. The scenarios therefore send puts, renewals and commits themselves, to holders that are in no group.
With members as holders, the group's own state would make the health `degraded`, whatever the reports said. In the first run,
28 of 30 safeguards were caught by seed 0.

- **`SingleEncoding`** passed 60 seeds. A second encoding does harm only if one holder gets the same index at both
  widths, and consecutive stripes of one file have nearly the same alignment. With random stripes, 6 of 24 seeds fail.
- **`ConversionBeforeNoSpace`** passed 12 seeds. A second mechanism makes a write wait while groups could move, and the
  conversions ran meanwhile. The safeguard now also covers the request for conversion, and the scenario pauses migration.
- **`ConfirmedReadRetry`** has no scenario. One kept a reader, a replaced member and all holders on an old map, and passed
  30 seeds. The conversion's fetches carry the new epoch, so k holders know it before anything is released, and they
  correct the reader. Only the model, whose fragment reads have no epoch, needs the rule.

## Faults found

The new directed scenarios and the model found no fault in the product. A campaign of 5,800 random and 2,420 older
directed seeds with coding found two:

- `remove --lost` approved the removal of a holder whose fragment was needed. Restarted holders now count as failed
  until all groups have confirmed their fragments.
- `unequal_servers` got `ENOSPC` from a full server that had one group too many. Such a server is now rebalanced.

## Wrong guesses

- `approved_stops_and_removals` hung, and `locate --damaged` was suspected. It was the simulator: `ok-to-stop` could
  take 2.5 s while it waited for reports, and the simulator repeated each request after 2 s. The command waits for 5 s.
- `discard_after_three_losses` never returned to `ok`. That is the design: three losses damage coded extents in groups
  that kept their members, and those stay damaged until they are deleted. The scenario now runs without coding.
- `duplicated_requests` used to fail without `Deduplication` in 34 of 400 seeds, and now needed 286 s to find one. The
  cause is not known. The test uses `fallback_after_a_lost_reply`, which fails in 12 of 12.
- With coding, a drain also waits for reports, which hid a disabled `ReleaseRule` in `forecast_of_a_change`.
