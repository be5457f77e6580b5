# Commands during an upgrade

Independent model testers found these. The cases are in `tests/regressions/restore/` and `tests/regressions/upgrade/`.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `upgrade_misses_evicted_mount` | `upgrade finish` locked out an idle mount of 0.1.0 | It had been evicted, and opens its next session only for its next call | The metadata members also count the open connections of earlier clients |
| `upgrade_finish_ends_running_servers` | `upgrade finish` ended three running servers of 0.1.0 | Only the operator's machine could not reach them, and silent nodes were ignored | It is refused for a silent node that the cluster sees as up |
| `remove_lost_unguarded_during_upgrade` | `server remove --lost` gave up last copies without `--accept-data-loss` | The check is in the map leader, and 0.1.0 lacks it | The command is refused with such a leader |
| `status_unavailable_during_upgrade` | The health was `unavailable` with a metadata leader of 0.1.0 | An unknown method is retried unless every member refuses it | The command first asks for the leader's release |

An earlier mount that was evicted before the metadata members restarted has neither a session nor a connection, and sends
nothing. No node can see it, so it is still locked out, and needs a remount. It has no unsaved data.
