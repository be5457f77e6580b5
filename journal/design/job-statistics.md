# Load by job and user

## Problem

The cluster knew only the bytes of each session. An operator could not tell which job delays a checkpoint, and saw no metadata load at all.

## Options

| Option | Result |
|---|---|
| Read the job at `open`, and keep it with the descriptor | Rejected. Lookups and `stat` have no descriptor, and a shell opens the output of the job that it then starts |
| Read `/proc/TID/environ` in the request's handler | Rejected. The read takes the caller's address space lock and `exec_update_lock`. A page fault and the flush of an `execve` hold them while they wait for the reply |
| Read it once per second, for the threads that have sent requests | Rejected. Most shell tools have exited by then |
| **Start the read on another thread at a thread's first request of each second** | Chosen. A request costs one uncontended lock and a hash lookup. The repeated read follows `execve` and reused thread IDs without a cache lifetime |

Reports travel with the renewals, which exist anyway. A separate request would add 3,000 per second for 6,000 mounts. A renewal can be
held for 2 s, so a report covers the last two intervals; with one, half of all bursts would be missed. The leader only stores the reports, and the
command sums them.

Prometheus reads the mounts' own counters. Series on the leader would restart at each election, and could not be summed by mount.

The kernel sends releases and the writeback of pages with thread 0 and user 0. Counting them would show root as the busiest user, so
they are no operations, and their bytes go to the sender of the file's last page read.
