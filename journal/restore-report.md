# The report of a restore omitted files

Independent model testers found two bugs.

| Case in `tests/regressions/restore/` | How it showed | Cause | Fix |
|---|---|---|---|
| `interrupted_restore_omits_list` | After `SIGINT`, the second run listed 1,904 of 6,000 omitted or shortened files | The list was only in the command's memory, and adjusted files no longer need an adjustment | The service stores the list before the first adjustment, and every run prints the stored one |
| `restore_list_drops_non_utf8_name` | One of two Latin-1 names was missing | Both became the same string with a replacement character | Such a path is printed with `\x` escapes |

Storing each line with its adjustment would miss the other names of a shortened file, if they are in the next batch.

The list stays in the service's database, outside its backups, and takes about the length of its paths.
