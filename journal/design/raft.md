# The Raft crate

One crate on openraft and redb serves the map service and the metadata service.

## Where the state lives

The map is a few megabytes; the namespace must reach 10 million files in bounded memory.

| Option | Outcome |
|---|---|
| State in memory, serialized into snapshot files | Not built. Memory grows with the file count, and a snapshot rewrites everything. |
| State in redb, in tables of any key and value type | Not built. Each service would need its own snapshot code. |
| State in redb, all tables from bytes to bytes | Chosen. One implementation copies any state in 1 MiB chunks. |

The state is committed in the background, with the applied index but without a sync, since the log has the entries. A "snapshot" is a
durable commit, after which the log is purged. A follower receives a snapshot into an unlinked file and then copies it
into its database in one transaction. That writes it twice; renaming the file would write it once, but every holder of
the database would have to follow the swap. Snapshots are rare, so the simple way won. Its time at 10 million files was
not measured.

Commands are encoded before they reach openraft, so openraft is compiled once and not once per service.

## Empty and old disks

Raft assumes that a member never forgets. A member must catch up before it votes, and yet a service must restart after
a total power loss, also with a bare majority.

**Empty disk.** A member ID is a random number in the directory, and every request names the ID. An emptied node is
therefore a stranger whose votes nobody counts. The leader notices the new ID at the address, adds it as a learner, and
swaps it for the old one. This needs no argument beyond Raft's own.

**Old disk.** The member cannot see that it is old. Options:

| Option | Why not |
|---|---|
| No vote until a leader has been heard | After a total restart there is no leader, and never will be. |
| No vote until the own log equals the longest | The members with short logs cannot elect the one with the longest. |
| Peers remember each member's start count | It misses a copy that was taken during the last run, which is the usual one. |
| Survey the peers after each restart | Chosen. |

The survey adopts the highest vote, and refuses candidates whose log is shorter than the longest one seen. It is
conclusive when all voters answer, or enough recovered ones to intersect every earlier majority. At first, a bare
majority sufficed after 5.4 s. That lost data; [member-restarts.md](member-restarts.md) has the present rule.

## Lost acknowledgements

With five voters, B acknowledges an entry to leader A, restarts with an old disk, and surveys C, D and E, but cannot reach
A. A still counts B, commits the entry with C, and fails. B, D and E then elect a leader without it.
`leader_does_not_commit_with_an_acknowledgement_that_an_old_disk_has_lost` reproduced this at seed 3. A candidate that
holds B's lost vote is the same problem.

| Option | Outcome |
|---|---|
| The survey must include an elected leader | Not built. No service could restart after a total power loss while one member is missing, and it ignores candidates. |
| Acknowledgements expire | Not built. Safety would depend on clocks. |
| Replies carry every member's start count, and the leader drops older acknowledgements | Not built. openraft has no call that lowers a follower's progress. |
| B makes the voters that answer refuse the silent members' current terms | Chosen. |

B cannot know a silent member's term, so the fence first covers all terms. At that member's next request, the voter asks
for its term and limits the fence to it. Fences are durable, since C could otherwise restart and acknowledge the entry without
its fence. The cost is one election when a restarted member cannot reach a leader that the others follow.

## Changed bits

`changed_bit_stops_a_single_member_or_changes_no_answer` first returned a value that was never stored, and after that
was fixed, lost an acknowledged command.

| Problem | Options | Choice |
|---|---|---|
| redb verifies no page that it reads while it is open | A checksum in each row misses keys, branch pages and missing rows. Stored page checksums change the format, and must tolerate torn pages | The backend keeps a CRC for each 4 KiB page in memory, 0.2% of the file's size. redb's own check at the start covers the first read |
| redb takes a corrupt last commit for an interrupted one | Two-phase commit costs every member a second sync | The commit's number is copied to a second file. Only a sole voter syncs it, since the others have the survey |

## Bugs that the simulator found here

| Bug | Cause |
|---|---|
| A one-member service lost its leader after 1.8 s of idleness | Leadership required a recent quorum acknowledgement, and a sole voter sends no heartbeats. The crate's own test never idled. |
| A member replacement was refused forever as "not empty" | The node had received entries as a learner, and the entry that added it was lost in a leader change. I had assumed that a node with a log is either a member or foreign. Now it is accepted if its membership shares an ID with the leader's. |
| Two healthy members of three never elected a leader | One had been down during a replacement, and surveyed only the members that it knew, which were gone. It now also asks whoever last sent it a request. |
| The log was corrupt after a failed `fsync`, a restart and a later power loss | The page cache kept pages that the disk lacked, and redb's recovery trusted them. The file's cached pages are now dropped before it is opened. |
| Two restarted voters waited for each other forever | The leader had sent an entry to a learner and failed before its own sync. Both voters required the learner's log, which no candidate could match. Only voters' logs count now. |

A reading of the survey found one more: a leader that the survey misses can still commit an entry with the forgotten
acknowledgement. Requiring the leader before the survey's timeout only delayed that; the fence above ends it.

With the restriction on votes removed, `member_with_an_old_or_empty_disk_does_not_elect_a_short_log` fails at seed 1.

## Failover time

Heartbeats are 150 ms apart. A follower waits for the leader's lease of 900 ms and then 450 to 900 ms more. openraft's
defaults (50 ms, and 150 to 300 ms) were not tried, because one slow `fsync` exceeds them. Heartbeats, log entries and
snapshots use separate connections.

Five kills of the map leader on real processes, timed until `epochfs member list` answered: 1.74, 1.75, 1.86, 2.02 and
2.34 s. The 32-core machine had a load average of 100, and the metadata service beside it held no election.

## Latency of a commit

[commit-latency.md](commit-latency.md) continues this section. Since then, polling is bounded and the default.

One create through a mount, with its lookup and its release, cost the leader 3.5 ms of CPU, 52 context switches and 26
messages, and each follower 1.9 ms and 37 switches. 35% of the profile was waking and switching threads, and 6 to 10% was
redb, which wrote 14 pages per create on the leader.

Quiet 32-core virtual machine, tmpfs, three alternating runs of one build with each change switched off by itself. The
latencies are medians of one library client, in microseconds; a create and its close are two commits.

| Version | Create and close | Lookup | Creates per second through 4 mounts |
|---|---|---|---|
| All changes | 1,714, 1,722, 1,830 | 287, 307, 319 | 4,882, 5,007, 4,954 |
| Without the journal in front of the log database | 2,192, 2,419, 2,379 | | 4,353, 3,957, 4,356 |
| With the journal, but written from another thread on tmpfs too | 1,940, 2,287, 1,799 | | 4,896, 4,402, 4,826 |
| With a message of its own for each commit index | 1,812, 1,905, 1,801 | | 5,034, 4,878, 4,983 |
| With openraft's heartbeats for queries, instead of asking two followers | 1,946, 1,859, 1,859 | 689, 604, 622 | 4,353, 4,273, 4,597 |
| Later build | 1,622, 1,448, 1,588 | 311, 303, 347 | 5,505, 5,789, 5,609 |
| The same without a thread for Raft | 1,703, 1,680, 1,714 | 371, 361, 359 | 4,895, 4,886, 4,955 |
| The same, applying small entries on that thread | 1,426, 1,369, 1,467 | | 5,743, 5,586, 5,809 |
| That, and the thread polls: `busy_poll` | 842, 808, 780 | 334, 311, 284 | 6,321, 6,300, 6,361 |

Storing the state in the background had no switch. With all switches off, the pair took 2,207 to 2,311 µs, against 2,600
to 2,700 in the earlier measurement of the old code.

| Tried or considered | Why it is not the default |
|---|---|
| Applying on the Raft thread | It gains a tenth, and a slow command or a long reader would delay heartbeats. `busy_poll` includes it |
| Polling | It halves a commit, but takes a core on each of five members |
| Four requests in flight per follower | No gain: 4,974, 4,761 and 5,020 creates per second, against the first row |
| Reads under a leader lease | Not built. It would save about 150 µs per query, and make a right answer depend on a clock |

The thread for Raft first made commits *slower* (1,714 to 1,830 µs against 1,495 to 1,611). A connection moves to that
thread at its first request, and I had named only `AppendEntries`. A trace of context switches showed a worker running
before each follower's Raft thread: every log connection starts with a vote request.
