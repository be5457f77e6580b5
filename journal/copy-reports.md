# What the cluster reports about its copies

## Problem

After a restart of the whole site, the health stayed `ok` with one, two and all three holders of a file down.
`ok-to-stop` and `remove --lost` approved each step. 115,040 seeds had passed, because no check read these answers.

`CopyHistory` was cleared at each release, and "empty" was read as "the members hold everything". A range was added only
when the base version advanced. A group without writes kept its base, so its history stayed empty while empty
substitutes replaced its members. The unit tests' helper advanced the base in every activation, and so never built that state.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Meaning of an empty history | The row's complete members and former members hold the older versions | Only storing the set at a release: states that 0.1.0 wrote would stay wrong |
| Health | The worst diagnosis | A separate formula: it had already missed corrupt extents |
| Two copies in one rack | Allowed, and `degraded` | Forbidden: with three racks, the loss of one would stop all writes |
| `ok-to-stop` | Every group has three complete members | Only the named servers' groups: the previous server may share none, and a substitute hides that it is catching up. A flag for returning servers would let stops pass during a migration, but cannot be stored during the rolling upgrade that needs it most |
| Last copy for `remove --lost` | No valid copy on a server that is up | No other holder at all: the other holders may be the destroyed ones, and the intact one would be given up first |
| Unrepairable blocks | A report that the map service stores, and that a restarted server checks again | A counter in the heartbeat: it names no file, and a restart made the health `ok` until the next scrub |
| Truth in the simulator | A search of the synced bytes for markers | The replicas' coverage: it is the product's own bookkeeping |

The rejected options were judged by reading, and not built.

## Measurements

Seeds 0 to 39 of `random_faults` took 109 CPU seconds before the checks and 121 with them (dev profile, one run each, on a
shared machine).

The first `approved_stops_and_removals` killed random servers, and reached `unavailable` in 4 of 24 seeds: the repair of a
last copy was faster than the next failure. Killing the members of one group reaches it in 59 of 60.

The check of a finished drain first failed in none of 400 seeds without the release rule. The drain always started
directly after the operator's poll, so the older check of the map saw the fault first.

## What the map service cannot know

A disk that is old by less than its last recorded heartbeat passes the registration. It stops counting when an activation
finds a complete member incomplete. In groups that the server has left, it counts until the backfill ends.
