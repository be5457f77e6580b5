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

## Split reads

A read that the kernel splits inside a block could return two versions of it. The first request now reads up to the
block's end, and the next request of the same call starts with those bytes.

## The offset after an append

`generic_write_checks` sets the position to `i_size` before the request, and the reply has only a byte count, which
`fuse_send_write` rejects if it exceeds the request's. `SEEK_CUR` sends no request. The offset therefore cannot include
what other mounts have appended meanwhile, and the only possible error would fail a write that succeeded. The mount
raises the kernel's size after such an append, so that the error does not accumulate.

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
  reproduces it. The thread's next write now fails too.
