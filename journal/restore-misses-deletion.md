# A restore missed deletions, and the files read as zeros

An independent model tester found the first case. I found the other two by reading, and then reproduced them. A deletion is
outside a group's history, so a copy that has applied one still counts as complete.

| Case in `tests/regressions/restore/` | The only server that had applied the deletion | Fix |
|---|---|---|
| `restore_misses_deletion_on_down_server` | Was down | The restore is refused while a member or former member does not answer |
| `restore_misses_deletion_outside_group[source]` | Was a former member, which the survey did not ask. Backfill copied its holes | The restore compares the extents of every copy |
| `restore_misses_deletion_outside_group[target]` | Had no copy, and no link to the new metadata service. It joined later, and dropped the file from its backfill | The restore's fence in the map ends a server's memory of deletions, and its unapplied replies |

`restore_during_migration` checks that the comparison lists no intact file.

Comparing only the lists of files would not do: an incomplete copy lacks files without any deletion, and a backfill from two
sources can leave half of a file.

| Rejected | Why |
|---|---|
| Discard the copies of servers that are down | It can leave one copy, directly after a disaster |
| Require a finished migration | A full pool or a corrupt block would block the restore, and only the restore lets the operator delete files |

## Cost

With a server down, the restore waits for its return, its repair or `server remove --lost`. Every storage server must run this
release. The command reads the index entry of every extent of every copy, which I did not measure on a large pool.
