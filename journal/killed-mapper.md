# A process with a dirty mapping cannot exit while the cluster is unavailable

An independent model tester found that `SIGKILL` does not end a process that has stored to a mapping of a shared file,
while the storage servers are stopped. `killed_mapper_cannot_exit` shows it, and is an expected failure.

The exit unmaps the file, and the kernel waits uninterruptibly for the writes of its dirty pages. Those requests name no
thread, so the mount cannot tell that a killed process waits for them.

| Option | Why it is not built |
|---|---|
| Answer a stalled page write early, and finish it in the background | It would then land after the process has ended, and could replace what its successor on another mount has saved |
| Fail a stalled page write | It loses the stores of processes that were not killed, for which an outage must only be a delay |

Both trade a delay for a loss. The process exits when the cluster answers.
