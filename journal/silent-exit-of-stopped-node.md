# A stopped node of a local cluster exited without a message

- **Found by:** a developer saw a metadata leader vanish once around a `SIGSTOP`. Its exit status was not kept, so the cause
  below fits that report but is not proven for it.
- **Cause:** `epochfs local` gives each node its own process group, in the caller's session. The command's exit orphans the
  group, and the kernel sends `SIGHUP` and `SIGCONT` to an orphaned group that has a stopped member. `SIGHUP` ended the node.
- **Fix:** the nodes that `epochfs local` starts ignore `SIGHUP`. The kernel's `SIGCONT` still resumes them. `setsid` would avoid
  both signals, but gives each node its own scheduling group.
- **Test:** `tests/regressions/services/test_stopped_local_node_gets_sighup.py`.
- **Also tried:** in the code, each return from `serve` and each panic prints a message, so only a signal is silent. 82 pauses
  of the current leader, of 10 ms to 12 s, beside creates and removals at a load average above 100, ended no member.
- **Cost:** `SIGHUP` no longer ends a local node.
