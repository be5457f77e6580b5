# Old disks of metadata members lost saved files

The documents named both cases, and a model tester reproduced them. Members A, B and C save a file while D and E are down. A
and B then return on older disks, with D and E.

| Case in `tests/regressions/old_state/` | Why the service continued without C |
|---|---|
| `snapshot_passes_as_clean_shutdown` | The disks were block-level snapshots of a clean shutdown |
| `member_continuation_loses_files` | The operator ran `member continue-without`, and could not know that the disks were old |

The four disks are bit for bit those of a history in which nothing was lost, so no rule among the members can help.

## Fix

The map service is the witness. While a voter lags by 25 ms, the leader records the position of its log there. While only a
majority keeps up, it does so before each reply. A restarted member that cannot rule out old disks reads that position, and
waits for the missing members if no log reaches it. `continue-without` is then refused.

`--accept-data-loss` makes the map exclude the namespace, which then serves no client and deletes nothing until it has been
backed up and restored. The restore supplies the new IDs and generations, and ends the old sessions.
That backup counts every discarded range and every group without
data of a file as a loss, because the servers have applied the lost deletions. `accepted_member_data_loss` tests this.

Both services often share machines, and so return on old disks together. While only a majority keeps up, the position therefore
also enters the map, about six times a second, and the storage servers save it. `both_services_on_old_disks` tests that.

Distrusting all shutdown records would also have fixed the first case, but a clean stop would then need all five members.

## What remained

The witness [lacked some changes](../bugs/rolled-back-disks.md#the-metadata-service-replied-without-its-witness).

## Cost

While two of five members are down, each commit also waits for one of the map service. After a clean stop with members
missing, the metadata service starts only after the map service has heard from the storage servers that are up. A model tester measured serial `mkdir` 4 to 6 times slower
with two members down and 16,384 groups, in a debug build on a loaded machine.
