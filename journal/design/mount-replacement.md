# Replacing a mount's process

## Problem

A restart of the mount gives its programs `ENOTCONN`, so an upgrade of 6,000 nodes waited for the longest job.

## The client's state

| Option | Result |
|---|---|
| Continue the session: request slots, write sequence numbers, leases, claims and buffers | Rejected. Every field of the library would become a released format, and after a failure two processes would share one identity at the servers |
| `execve` in the same process | Rejected. Nothing can continue if the new executable fails |
| A new session, to which the service moves handles and locks | Rejected. If the successor dies after the move, the mount must move them back before that session's eviction |
| **A new session that opens the same files, and gets copies of the locks** | Chosen. Leases already keep two clients coherent. The winner ends the other session, so no failure loses a lock. It needs one new operation, `CopyLocks` |

The price is that the files are shared during the preparation, and that caches start empty. Pages are dropped by an ordinary recall, so the
page guard has no state to hand over.

Descriptors with a lost write, or of an evicted session, prevent the replacement. Their errors depend on the library's state, and they are rare.

## The kernel's requests

| Question | Decision |
|---|---|
| Stop reading, and wait for the running requests? | No. Dropping pages needs their `WRITE`s, and the mount's own `statx` needs a reply. A gate holds only the first request of a call |
| Hold page reads at the gate? | No. An invalidation would wait for their locked pages. They enter the state machine, and their demand for the lease is held |
| Send the held requests to the successor? | No. fuser does not expose their bytes, and a reply must use the descriptor that read the request. `FUSE_NOTIFY_RESEND` does it, from Linux 6.9 |
| How do fuser's threads stop? | The mount sends one `statfs` per thread, whose handler blocks. Waiting for the process's exit would add the release of its memory to the pause, and would abort the held requests |
| Calls between two requests | Inspected reads, writes and deferred creates run to their end. Their state includes lease guards. The tables of node IDs and permissions are sent |
| A running request needs a kernel lock of a held one | The attempt times out, all requests continue, and the next attempt has twice the time. A timeout only ever causes a retry |

## The decision

A last acknowledgement with a timeout would let a slow successor and the mount both continue. On a Unix socket, `shutdown` makes the peer's later
writes fail and keeps its earlier ones readable, which makes one byte an atomic commit. The watchdogs follow it: the successor starts its own only afterwards,
because its death would otherwise abort the connection, and it kills the former one itself.

## Wrong guesses

- Waiting for all removals before the snapshot would never end, because a held `unlink` is already registered. Only those with a reply count.
- With uninspected callers, attempts failed until their timeout exceeded 3 s. Another mount's append made this one run a call barrier, which waited for the
  inode lock of a held write. A held write now counts as having arrived.
- serde cannot encode a `SystemTime` before 1970, so one old modification time would have ended the running mount.

## Figures

`benchmarks/measure_mount_replacement.py` with a debug build, at a load average of about 700 on 32 cores; three runs each. The longest call is an upper
bound of the pause. No release build or idle machine has been measured.

| Mount | Longest call |
|---|---|
| 128 locked files, one process that writes and reads | 0.18 to 0.76 s |
| The same with two such processes, on disks of 20 MiB/s | 0.22 to 0.69 s |
| 1,000 locked files | 0.14 to 0.21 s |

## Many known inodes

The snapshot had an entry for every inode that the kernel knew. After a `du` of 768,000 files, each attempt exceeded its 0.6 s, and the command failed after 30 s,
in six of six runs. It blamed a running call, because the snapshot had no message of its own. The profile showed only the copying of the tables, and passes over
all files that took each one's lock.

| Option | Result |
|---|---|
| Encode the tables without copying them | Not built. The successor would still allocate 768,000 states during the pause |
| Have the kernel forget its inodes first | Not built. It takes a notification for each name, and the jobs look them up again |
| Send the tables before the pause, and record the keys that change | Chosen. The pause depends only on the files in use |

A file's state changes through shared references, not through its table. It is therefore sent early only while the table has the only reference, and each access
that returns a reference counts as a change. The successor keeps the tables apart until the end: it has the open files too, and their notifications would act on
outdated entries.

With `--known-files 768000 --writers 1`, a debug build and a load average over 100, the longest call took 0.07, 0.07 and 0.18 s, and the command 5.1 to 7.8 s.
