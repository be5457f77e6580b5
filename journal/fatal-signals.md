# The mount misjudged whether a caller was being killed

**Found by** an independent model tester.

| Caller | Symptom | Cause | Fix |
|---|---|---|---|
| A process with several threads that exits normally with open files | `waitpid` returned before its 64 MiB were saved, and a crash of the mount lost them | `exit_group` ends the other threads with `SIGKILL`, and one of them closes the files | An exiting thread counts as killed only if its exit code names a signal |
| A process that dumps core onto the mount | An empty core file, if one request took 0.5 s | `PF_SIGNALED` is set before the dump | During a dump, only a pending `SIGKILL` counts |
| A process whose name is not UTF-8 | `SIGKILL` did not end it during an outage | The error of reading `/proc/TID/stat` as text counted as "not killed" | The bytes are converted lossily, also those of `/proc/TID/status`, which has the caller's groups |

**Tests.** The regression cases `threaded_exit_does_not_save`, `core_dump_is_aborted` and `non_utf8_command_cannot_be_killed`.

**Cost.** A mount that may not trace the caller reads its exit code as 0, so that caller's exit waits for its files to be saved.
