# Keeping the blocks of one write call whole

## Problem

The kernel ends a FUSE write request after 256 pages of the caller's buffer. With a heap buffer, a 1 MiB call arrives
as 1,048,560 + 16 bytes; a 64 KiB `writev` of 1,024 segments arrives as four requests. No field marks the last piece.
Sending each piece by itself lets another client's write land between two halves of a block. Holding a partial block
until the next call breaks the rule that a returned write is visible.

## Options

| Option | Outcome |
|---|---|
| Hold the partial block until a timer fires | Rejected without a trial: a descheduled caller mixes the block, and a fast barrier misses the write |
| Hold it until the next call, `fsync` or `close` | Keeps blocks whole and loses visibility. It was the fallback for calls that cannot be inspected; see below |
| Send every piece, and write the first half again with the second | Rejected on paper: readers see the half block, and a wrong guess restores old data over another client's write |
| Inspect the caller only when a lease is recalled | Rejected on paper: readers on the same mount see the half block before that |
| Raise `fs.fuse.max_pages_limit` | Needs a machine-wide setting, and only moves the limit. The mount uses it if it is set |
| Read the call's byte count from `/proc/TID/syscall` | Chosen. Exact, and needs no clock |

Every piece is inspected. With `write` the call's start offset is unknown, so skipping one piece would lose count of the
remaining bytes. Pieces of less than 256 bytes cannot have a successor and were exempt at first, but `fuse_write_flags`
passes on neither `RWF_APPEND` nor `RWF_NOAPPEND`, so only the call's arguments show them.

## What changed after the first version

1. **One joiner per inode** relied on the kernel's inode lock. That lock also allowed only one write per mount to wait
   for a shared file's round trip. The state is now per thread, and `FOPEN_PARALLEL_DIRECT_WRITES` is on. The kernel
   still serializes writes that extend the file.
2. **Retaining only the partial block** cost a shared file two round trips for a 1 MiB call. The mount now copies the
   pieces into one buffer of up to 4 MiB, so that call costs one.

The two landed together and were not timed separately. Range leases, which came later, buffer regular patterns before
either matters.

Rejected: inflating the kernel's `i_size` with a store notification, so that extending writes would run in parallel too.
The kernel ignores an attribute reply that races with a write, so `SEEK_END` could return the inflated size.

## Retaining bytes only for a piece that is certain to come

The byte count is not always the length. `generic_write_checks` shortens a call to `RLIMIT_FSIZE`, and `fuse_direct_io`
leaves its loop without a request if the next page cannot be pinned. Up to 4 MiB of a returned write then stayed
invisible. Before it retains anything, the mount now reads the caller's limit and the next byte of its buffer.

AIO is inspected too: without `FUSE_ASYNC_DIO` its requests are sent during `io_submit`, whose control blocks are readable.
An io_uring worker shows its creator's registers with a program counter of zero, and its submission entry has been
consumed by then. For it, and for callers that the mount may not inspect, one of two properties must go:

| Option | Outcome |
|---|---|
| Retain the partial block after a piece of the maximum size (the first version) | An aligned 1 MiB buffer at an unaligned offset stayed invisible until the next call. A program with a barrier reads old data |
| The same, and write it when another client asks | A reader of a shared file asks only the storage servers. Under a lease, where it does ask, nothing needs retaining |
| Reply with a short count at the block boundary | Both properties hold, but programs treat a short write to a file as an error |
| `max_write` of 15 blocks with 256 pages, so that any buffer splits at a multiple of the block size | It would cover all block-aligned calls. fuser derives `max_pages` from `max_write`, so it needs a change there |
| Retain nothing | Chosen. Only concurrent, overlapping calls can then mix, in one block per request |

## Writing ahead instead of retaining

The sections above describe the joiner, which answered a call's first requests and wrote their bytes later. That had two
wrong answers, which no further care could remove:

- `fuse_direct_io` returns the sum of the answered requests and drops the error of a later one. On a full pool a 9 MiB
  call returned 4,194,288, although the file had been cut. With `O_DSYNC` the count included unsaved bytes.
- A caller that was killed between two requests left half a block: 10 mixed blocks in 147 reads during 69 kills.

| Option | Outcome |
|---|---|
| Fail at the first request if an error is known | Not built. It covers only errors that precede the call |
| On a failure, write the answered bytes anyway | Not built. They fail for the same reason, and end inside a block |
| Copy the caller's memory up to the next block boundary with each request | Not built. A count is then exact when it is given, but a later request still swallows the report of a lost buffered write |
| **Copy and write the whole call during its first request** | Chosen. Later requests are only acknowledged, so the result is the full count or an error. 0 mixed blocks in 886 reads during 97 kills |

Nothing is retained, so the code that completed abandoned calls before each read, `stat`, lock, open and unmount is gone.
A wrong inspection is now worse, because it would write wrong bytes. Three checks guard against that:

1. The request must have the length that the kernel's split of the call's segments gives, and end with the same 256
   bytes as the caller's memory. A thread in `write` can also cause a core dump, or a stacked file system's writes.
2. A request that follows an uninspected one contiguously is never taken for a call's first.
3. After each copy that runs later than the request's arrival, the thread must still be in the same call. A killed caller
   is answered early, and its ID can be reused.

The cost, for 8 processes that each write 256 MiB from a heap buffer to their own file through one mount, with 6 servers
on tmpfs. Release builds of d10152e and 7118138 alternated on 16 cores of a busy machine (load average 29):

| Call | Before, MiB/s | After, MiB/s | Mount's CPU before, s/GiB | After |
|---|---|---|---|---|
| 1 MiB | 2,198, 2,261, 2,425 | 2,315, 2,240, 2,348 | 1.08 to 1.18 | 1.09 to 1.16 |
| 8 MiB | 2,618, 2,259, 2,274 | 2,033, 2,205, 2,073 | 1.12 to 1.41 | 1.55 to 1.62 |
| 256 MiB | 2,593, 2,707, 2,677 | 2,481, 2,455, 2,576 | 1.02 to 1.11 | 1.23 to 1.38 |

Large calls are 7 to 9% slower. Each byte is still copied twice, but `process_vm_readv` pins pages where `memcpy` did
not; I did not profile it. When the 8 processes shared one buffer's pages, the mount's CPU rose from 1.1 to 2.3 s/GiB.
The kernel's copy of the acknowledged requests is now unused. Splicing them from `/dev/fuse` to nowhere would leave one
copy, and needs a change in fuser.

## Callers that cannot be inspected

At a full request the mount cannot know whether the call ends there. If it does, the partial block must be visible at
once; if not, it must not be. No local rule satisfies both.

| Option | Outcome |
|---|---|
| A short count at the block boundary, only for io_uring, whose source seems to repeat the rest | Tried with a changed `benchmarks/null_fuse.c` on Linux 7.3. There was no second request, and the operation failed with `EIO` |
| `max_write` of 15 blocks with 256 pages | Not built. fuser 0.23.0, the latest, derives `max_pages` from `max_write` or the read-ahead, which the kernel limits to 128 KiB. It would split every aligned 1 MiB write in two, and not help at unaligned offsets |
| Find the call's end by taking the inode lock | Not built. The next call can take the lock first, and the answer comes after the call has returned |
| Hold a claim on the block until the call has ended | Not built. It is the only exact method for readers too. But unleased clients ask only the storage servers, so those would need locks, and a paused writer would block readers |
| A `sysctl.d` file in the package | Rejected. It changes all FUSE file systems of the machine, and only moves the limit to 16 MiB |
| **Write each request at once, and repeat the partial block with the next request of the same call** | Chosen at first, and replaced by the next section. Completed calls leave no mixed block; before, three io_uring writers left one in most of 30 rounds. A concurrent read can still see the first part |

The last option was rejected at first because a wrong guess restores old data. It needs no guess: `fuse_direct_write_iter`
adds the whole call's length to the thread's `write_bytes` before the first request, also in an io_uring worker. An equal
counter in `/proc/TID/task/TID/io` therefore means the same call. That file needs only `PTRACE_MODE_READ`, which Yama
permits; no test here ran under Yama. I verified the counter in the source of 6.12 and by tests on 7.3, so older kernels do
not use it. The repeated bytes overlap the previous write, so the stride detector now counts such a write as sequential.

With 8 fio jobs of 47,008-byte io_uring writes, in the setup above, the rate was 389, 675 and 682 MiB/s before, and 681,
629 and 644 after. The mount's CPU was 4.05, 2.41 and 2.23 s/GiB before, and 2.74 to 2.87 after.

## Keeping the promises without inspection

The repetition left two wrong answers. A concurrent reader saw the first part of a block. And without the counter (Linux
6.1, another PID namespace, no `CAP_SYS_PTRACE`) blocks stayed mixed. An ignored `prlimit` error also mixed a quarter of the
rounds of plain 1 MiB writes. I had ranked visibility at the return of `write` above atomicity, but only atomicity is a
promise. So the unfinished block, the tail, is retained again. What the first version lacked is an exact end of the call.

| Option | Outcome |
|---|---|
| `max_write` of 255 pages plus one byte, whose length marks a continuation | Rejected. Vectors and exact multiples stay ambiguous, and aligned 1 MiB writes to a null server were 7 to 44% slower |
| Write the tail after a timeout | Rejected as the rule, because a descheduled caller mixes the block |
| Take the inode lock with `FUSE_NOTIFY_INVAL_ENTRY`, naming the file as the parent | Not built. It relies on the order of a lock and a type check, and nothing would show that a kernel has changed it |
| Open the file by its handle, and take the lock with a system call | Not built. It needs `CAP_DAC_READ_SEARCH` |
| **`removexattr` by the mount, on an unlisted alias of the inode** | Chosen. The VFS sends the request under the exclusive inode lock, so its arrival proves that no write call is running. It needs no privilege and no `/proc` |

The lock was rejected earlier because the next call can take it first. That is harmless: joining a tail with the next call
only delays it. `fsync`, `setattr` and `fallocate` hold the same lock, and need no barrier.

- Not every request may wait for a barrier. A lookup can hold the directory lock that the alias needs, `SEEK_END` holds
  the inode lock, and a page read holds a page that the write invalidates. They add the tail to their result instead.
- An overlapping write under the shared lock blocks the barrier too. It waits with a timeout, after which the other call
  gets a short count.
- A recall of the exclusive lease waits for the tail, so a mount that opens the file later reads it.
- The counter's increase is an upper bound of the call's length. If a request uses it up, nothing is retained.
- A synchronous write cannot retain anything. Under the exclusive lease, others wait for its block. Otherwise a full
  request gets a short count at the block boundary. That leaves synchronous vectors of many segments on a shared file.
  Any request of 256 bytes could belong to one, so refusing them would refuse nearly all synchronous writes of these
  callers. The request is written, and its successor gets `EINTR` until the barrier or the counter shows a new call.

Two wrong guesses were found by tests. I expected a failed second request to end the call with a short count, but io_uring
repeats the rest at once, which gave the mixed block with a full count. The refusal is therefore given twice. And a first
version took a request beyond the kernel's size as proof of the exclusive lock, and waited only 200 ms after a full request.
It mixed one block in five runs at a load average of 160; I changed both, and do not know which was the cause.

The cost, for 8 fio jobs with a file each, one mount and 6 servers on tmpfs without encryption. Release builds without LTO
of 72a76e8 and its parent alternated at a load average of 46 to 77 on 32 cores, so only the CPU times are comparable.

| Call | Before, MiB/s | After, MiB/s | Mount's CPU before, s/GiB | After |
|---|---|---|---|---|
| 1 MiB, unaligned buffer | 807, 915, 760 | 1,174, 904, 669 | 1.16 to 1.38 | 1.21 to 1.27 |
| 8 MiB | 810, 1,438, 906 | 1,635, 909, 793 | 1.33 to 1.52 | 1.39 to 1.56 |
| 47,008 bytes, io_uring | 362, 792, 479 | 876, 571, 435 | 2.84 to 3.36 | 2.36 to 2.52 |

## Telling `ftruncate` from a rollback

After a failed asynchronous write, `fuse_do_truncate` sends a `SETATTR` that equals that of `ftruncate` in every field.

| Option | Outcome |
|---|---|
| Refuse it if the caller is in `io_submit` or io_uring (the first version) | A failed inspection truncated a saved 1 MiB to 0 bytes |
| Refuse the truncation that follows a failed write request | Not enough: a write that fails with `EFAULT` sends no request |
| Refuse a truncation to the kernel's size | Not enough: the mount can raise that size while the request is under way |
| Require the query of `security.capability` that precedes `ftruncate` | Not enough: `O_TRUNC`, `chown` and `fallocate` send it too |
| **All three, unless inspection shows `ftruncate`** | Chosen. An application's call at the outdated size gets `EINTR`, and succeeds when it is repeated; a rollback is never repeated |

All three together still lost saved bytes. A query of `security.capability` that no truncation follows leaves a notice,
and a save raises the kernel's size while the rollback is queued. Stopping the mount reproduced that at the first attempt.

| Option | Outcome |
|---|---|
| Raise the size only under the inode lock | Not built. A local `fsync` holds that lock while it waits for the saving mount |
| Accept only the notice of the same thread | Not built. All threads outside the PID namespace have one ID |
| **Shrink only below every size that the kernel has had since the last request under the exclusive lock** | Chosen. No write call spans such a request, so the rule depends on no timing |

An application's `ftruncate` to a former size, such as 0, would then get `EINTR`. Its notice precedes the inode lock, so
the mount raises the size and runs a call barrier before it answers the notice. `fallocate` and `chown` send theirs under
the lock, and so wait for a timeout of 100 ms, if they are uninspected and a shared file has grown.

## `sendfile` into a file

The kernel releases the inode lock after each filling of its pipe, so no barrier shows the end of the call. A short count
at each filling would be exact, but programs that do not repeat `sendfile` would lose data. Each filling therefore writes
the first part of its block again. `syscw` in `/proc/TID/io` rises at the end of the call, and tells equal calls apart.

## `RWF_APPEND` without inspection

Its request equals that of a `pwrite` at the kernel's size. Alternating with another mount's unsaved `O_APPEND` writes, it
overwrote four of five. Failing each such request below the file's end would also fail ordinary io_uring writes to a shared
file, and cost each a size query, so I did not build it. The flag needs a change in the kernel.

## RHEL 8

Before Linux 5.7, `/proc/TID/syscall` takes `cred_guard_mutex`, which `execve` holds while it resolves its path. RHEL 8 passes
the check of FUSE features. I had no such kernel to test the retention on, so the mount refuses every release before 5.11, the
documented minimum, instead of only turning inspection off.

## Split reads

A read that the kernel splits inside a block could return two versions of it. The first request now reads up to the
block's end, and the next request of the same call starts with those bytes. Without inspection the next request may be a new
call, which needs current bytes. It reads the block again, and fails with `EINTR` only if both parts have changed.
Each such read of 256 bytes or more therefore fetches up to the end of its block. I did not measure that cost.

## The offset after an append

`generic_write_checks` sets the position to `i_size` before the request, and the reply has only a byte count, which
`fuse_send_write` rejects if it exceeds the request's. `SEEK_CUR` sends no request. The offset therefore cannot include
what other mounts have appended meanwhile, and the only possible error would fail a write that succeeded. The mount
raises the kernel's size after such an append, so that the error does not accumulate, and at each poll. On 7.3, `strace`
of the mount shows one request for an append, the write itself. A reply cannot make the kernel repeat the call either,
because `/dev/fuse` refuses the restart errors.

## Wrong guesses

- I assumed that the kernel holds the inode lock during a truncating open. It does so only with the writeback cache.
- The first version read a `writev` vector on the FUSE thread without a limit. That read takes the caller's address space
  lock, which `munmap` holds while it waits for FUSE writes, so enough threads of one process could block every FUSE
  thread. This was found by reasoning, not seen. One FUSE thread now always stays out of such reads.
- I took page cache invalidations to be harmless. The sendfile test then failed once: the file ended at its old size after
  `fstat`. My explanation, from the kernel's `attr_version` rule, is that an invalidation made it discard the size in the
  concurrent reply. [kernel-size.md](kernel-size.md) has the fix.
- A failure of the joined write was reported only by the next `fsync`. But the kernel has counted the retained piece as
  written, so the program got a short count and wrote the rest, which succeeded from the middle of a block. The fault test
  found the mixed block once, after all nodes were killed. Every failed split write had this effect, so a full pool
  reproduces it. The thread's next write then failed too, until writing ahead removed the short count.
