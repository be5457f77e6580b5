# Continuing after the loss of all copies

## Problem

`discard-lost-data` had cluster tests with closed files only, and one known fault: a read past the end of an intact shared
file gave `EIO`. The scenario `discard_after_three_losses` runs it under all workloads, and found more. A group holds
more than data, and every part of that state had a reader that trusted it.

| Fault | Seen in | Cause | Fix |
|---|---|---|---|
| `EIO` past the end of a shared file | 2 of 12 seeds | A read without a lease probes one request beyond the known size. In a lost group a hole is an error | The client asks for the size, and repeats the read within it |
| A write was missing after its `close` had succeeded | 2 of 60 | The group had forgotten the file's generation, and accepted a writer that had missed a truncation. The service ignores the commit of an old generation | The group's row has the generations of the files with such a writer |
| An append replaced a write whose later `close` succeeded; sizes fell | 4 of 1,000 | The group had forgotten an end offset that was not committed | The service asks the writers and commits their end offsets first |
| The modification time went back | 1 of 1,740 | The group had forgotten the timestamp too, and my fix for the end offset left it out | The service commits both |
| `verify` reported unequal copies | 12 of 1,000 | Members had copied different parts of the lost versions | It skips extents that no read can return |
| A new file had `EIO` in its holes, and was listed as lost | By reading | A mount reserves inode IDs, and a file's first data ID is its inode ID | Such a file gets a new data ID |

## Options for the forgotten state

None but the last was built.

| Option | Why not |
|---|---|
| Evict every writer without a lease | It needs no new state and covers both kinds. But those mounts lose their unsaved writes to all other files |
| Truncate the open files to their sizes after the group is back | The writes that have waited for the group arrive first |
| Each write names the epoch at which its generation was read | A field and a rule on the write path, for a case outside the failure model |
| Record it when the operator decides | Chosen. No truncation of a file with another writer can finish while a group is lost, so the generations are stable. Each lost group's row repeats the list, hence its limit of 256 files |

## What remains

- A hole in a lost group gives `EIO` for every file that existed at the time, also if the file has only grown into that
  group later. Telling the two apart needs each file's size at the loss: a tombstone per file and group, or a second size
  in every inode and read.
