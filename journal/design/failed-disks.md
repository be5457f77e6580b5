# A disk fails alone

**Problem.** An error on one disk ended the server, and a replaced disk meant emptying all of them. That copied 10 times the disk's bytes for
replicated data, and 240 times for coded data. One failed disk in each of three servers was as bad as three lost servers.

## Two designs

| | One store per disk | One store, repaired per directory |
|---|---|---|
| Unit of placement | the disk: the map, heartbeats and sessions grow by the disks per server | the server, as before |
| A group's writes | go to one disk of each member, so one file's stripe gets one disk's bandwidth | spread over all disks |
| A disk fails | its groups change members, with an epoch and a fence each | no map change; the server fetches what it lacks |
| Repair writes go to | all servers | this server's other disks, so its network link is the limit |
| Three failed disks lose | whole groups, but few triples of disks share one | a part of each group that the three servers share |
| The index | dies with its disk, which is harmless | must survive the disk |
| Existing stores | must be split, by rewriting them | open as they are |
| New code | map, placement, ports, memory limits, upgrade | the store, and a little of the server |

The expected loss is the same. We chose the second design: it needs no migration, and the repair of a directory's missing payloads existed.
Its cost is that the index is written twice, and that one server receives the whole repair.

## Mechanism

- **Mirrors.** The journal and the snapshot are in two directories, and a commit waits for both. After the loss of one, the next snapshot
  starts a new mirror. Mirroring in all directories would make each commit wait for the slowest disk.
- **Roster.** Each directory has the list of all directories, their states and the mirrors, with a generation. The newest one counts. A commit is
  acknowledged without a directory only after the roster says that it has failed, so a stale mirror that returns is not believed.
- **Labels** identify the directories, so their order and mount points do not matter. An index is never reused.
- **Unsynced payloads** stay in memory until their sync. If their directory fails, they are written to another one before any later commit is
  acknowledged (`Safeguard::PayloadRelocation`). A failed sync is never repeated.
- **Evacuation** copies what is still readable and has valid checksums. Other extents are reported as missing and fetched from the other members.
  Other fragments are marked as corrupt, and rebuilt one by one. A drain is the same without errors.
- **Hangs.** A directory fails if it completes nothing for 15 s while at least half of the others work. A probe file keeps idle ones observable.
  If all hang, the cause is the host, and the server is excluded as before.

A start is refused if most directories are newly missing, because file systems that are not mounted yet look the same.

**A start from a failed directory.** Its roster cannot say that it has failed. If it is readable again, and the label of the only other directory
is not, the server starts from the older state. It is then a server with an old disk, and counts as one of the two losses that the promises cover.
A seed of the simulator showed that as a false health; the fault injector had not counted the loss.

Earlier releases cannot read a store without its first directory, so all of this starts at `epochfs upgrade finish`.

**Tests.** `failed_directories.rs` of the store; the scenarios `failed_and_replaced_disks`, `drained_and_added_disks` and
`dead_disks_in_three_servers`.
