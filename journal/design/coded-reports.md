# What the map service knows about coded data

## Problem

Every statement of the map service (a drain has finished, the health is `ok`, these servers may stop) came from the group
table. Holders are not in that table. The design has primaries report each group, and leaves open how the leader uses the
reports without slowing clusters that have no coded data.

## Options

| Question | Options | Choice |
|---|---|---|
| When does a drain look at the reports? | When the server leaves its last group; or as soon as all groups have reported | The second. "No descriptor names it" stays true until a cancellation, so it is one committed field, and the drain ends in the same commit as before |
| What is the health while reports are missing, as after an election? | `ok` unless heartbeats show fragments; `degraded`; wait | Wait up to 1.5 s, only if the reports could change the answer, then `degraded`. A heartbeat is up to 250 ms old, so it can miss the write that precedes a failure |
| How does `remove --lost` decide for a group that cannot report? | Always refuse; always accept; count the failed servers | Count them. Two losses among four servers leave no primary, and the operator must still be able to remove them without `--accept-data-loss` |
| Do fragments count as used space? | Yes; no | No. `df` would otherwise shrink and grow with every checkpoint, and a server would be replaced as full for space that conversion frees |

## Wrong guesses

- A report with only the damaged files seemed enough. One lost file would then block the removal of every unrelated dead
  server, so the report also names the holders that are needed.
- Whether coding was ever on was first private to the map service. A restore from an older backup loses that, so it is in
  the map, which the storage servers keep.
- A lost holder stays in the map while a damaged extent names it. Clients saw it as down, and waited for it: the test that
  reads such a file took about three minutes. Their map now omits lost servers that are in no group.
- The count of failed servers first included a restarted one only if its old disk was detected. One of 5,800 simulations
  approved the removal of two dead servers while two others had undetected old disks. Every restart now counts until all
  groups have reported no degraded extent.
- `remove --lost` waited 1.5 s for reports, and then counted each missing one as data that may be lost. A group must first activate, so on a busy machine
  the command advised `--accept-data-loss` after a rack's failure that had lost nothing. A group that can report with the servers that are up now
  causes a transient refusal, which the command repeats. A longer wait in the leader could have committed the removal after the command had given up.
