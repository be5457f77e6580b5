# Assumptions about dependencies

The code was read against Linux 6.12.124 (`fs/fuse`, `fs/locks.c`, `fs/read_write.c`), fuser 0.23.0, openraft 0.10.2,
redb 5.0.1, rustls 0.23.49 and rcgen. Experiments ran on Linux 7.3, on tmpfs, with three servers and two mounts, on a
machine with a load average above 100.

## Wrong assumptions, fixed

| Assumption | What the source says | Before | After |
|---|---|---|---|
| A `flock` owner identifies one open file description | `fuse_lk_fill` derives it from the address of `struct file`, and `fuse_file_release` is asynchronous. The next `open` reuses the address, and the late release unlocked the new holder | Two exclusive holders in 5 of 15 rounds beside a writer, and in 8 of 8 with a delayed release | 0 of 15, 0 of 8 |
| An `fcntl` owner needs recording only before its request | Another thread's `close` removed the record during `F_SETLKW`. Only `FLUSH` can release the lock later, because `locks_remove_posix` returns early for locks that the kernel does not store | The lock outlived its `close` | Released |
| The kernel uses the size in the reply for `SEEK_END` | `fuse_change_attributes` drops a reply if any other was applied since its request. That other reply can be older | 292 of 1,000 calls missed a returned write beside an `fstat` loop; 0 without the loop | 0 of 1,000 |
| A `FLUSH` ends with its caller | It continues after the reply to a killed caller. The owner is the address of the descriptor table, which the next process reuses | The late flush released a new process's lock | New requests wait for the flush |
| A certificate is valid at any clock value | rcgen's default `not_before` is 1975, and a machine without a clock starts in 1970 | Found by reading | Valid from 1970 |
| openraft's `allow_log_reversion` makes an old disk safe | It adds no quorum check, so a leader keeps counting an acknowledgement that the member has lost. See [raft.md](raft.md#lost-acknowledgements) | A committed entry was lost in the simulator | Fenced |
| redb detects a changed bit | Only when it opens a file, and in the last commit it then falls back to the one before. See [raft.md](raft.md#changed-bits) | Wrong values and a lost commit in the simulator | The member exits |

Each has a regression test. Two related changes have none, because their races were not reproduced:

- `fuse_file_flock` marks a description for unlocking only after a successful reply, so a request that outlived its
  killed caller leaked its lock. A grant to a released description is now undone.
- Open file description locks have the same reused owner as `flock`, but FUSE does not tell them from `fcntl` locks, so
  the handle cannot be their owner. A request now waits for the releases that hold range locks on its inode.

[kernel-size.md](kernel-size.md) has the options for `SEEK_END`, and the later fixes of `sendfile`.

## Wrong assumptions, not fixed

| Finding | State |
|---|---|
| On Linux 6.12, page writeback ends when the page is copied, so `munmap` does not wait for the mount. The test of visibility after `munmap` relies on a newer kernel | `docs/users/semantics.md` corrected |
| The two copies of a small journal frame are 512 bytes apart, and so usually share a 4 KiB physical sector. Losing it loses both | Fixed later, by `e59122b5`: the second copy starts a new sector |
| Only the last component of a new data directory is synced into its parent | Fixed later, by `66c5b8d2`: every parent is synced |

## Assumptions that held

| Area | Checked |
|---|---|
| openraft log | Votes are durable on return, and entries before their callback. One writer orders votes, appends, truncations and purges. Entries are readable when `append` returns |
| openraft state | A purge waits for its snapshot (`Condition::Snapshot`). Without `save_committed` the state can revert at a restart, but a leader serves only after it has applied an entry of its own term. Startup accepts a state that is ahead of the log |
| redb | An `Immediate` commit persists earlier `None` commits, and an empty one is not skipped. One-phase commit is safe with checksums. The backend fails reads past the end, and extends with zeros |
| `fsync` | A failed sync is never retried, not even with `ENOSPC`. Segments are synced through a descriptor that was open during the write. Recovery rewrites the last frame, which the page cache alone may hold. Creations and renames are followed by a directory sync |
| `O_DIRECT` | Direct writes are followed by `fdatasync`. One use of a segment has one write mode, and every read verifies checksums |
| rustls | Neither side can buffer beyond the `Hello`. The writer starts key updates, and a segment has room for them. The role comes from the verified certificate, and only servers have the server name |
| `vmsplice` | Buffers are held until a reply shows that the peer has read them. The two receivers of lent payloads verify checksums before they store them |
| Pooled buffers | Every user overwrites or truncates its buffer before it is sent or stored, padding included. The `unsafe` blocks own disjoint whole pages |
| FUSE | `fsync` holds the inode lock exclusively. `O_SYNC` and `RWF_SYNC` arrive in the write's flags. Only direct reads name a lock owner. A create that loses a race skips the permission check, which the mount handles. Each `open` discards cached pages |

My wrong guesses: that a full file system could make the journal repeat a frame after a failed sync, that an empty
payload part could fail a connection, and that `close` could starve beside a writer. A sync waits only for
earlier writes, but their backlog can be long: `close` took up to 2.4 s beside a loop that overwrote one 1 MiB range.
