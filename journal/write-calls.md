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
| Hold it until the next call, `fsync` or `close` | Keeps blocks whole and loses visibility. Kept as the fallback for calls that cannot be inspected, and only after a piece of the maximum size |
| Send every piece, and write the first half again with the second | Rejected on paper: readers see the half block, and a wrong guess restores old data over another client's write |
| Inspect the caller only when a lease is recalled | Rejected on paper: readers on the same mount see the half block before that |
| Raise `fs.fuse.max_pages_limit` | Needs a machine-wide setting, and only moves the limit. The mount uses it if it is set |
| Read the call's byte count from `/proc/TID/syscall` | Chosen. Exact, and needs no clock |

A piece of less than 256 bytes cannot have a successor, and is not inspected. Every other one is, because with `write`
the call's start offset is unknown, so skipping one piece would lose count of the remaining bytes.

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

## Wrong guesses

- I assumed that the kernel holds the inode lock during a truncating open. It does so only with the writeback cache.
- The first version read a `writev` vector on the FUSE thread without a limit. That read takes the caller's address space
  lock, which `munmap` holds while it waits for FUSE writes, so enough threads of one process could block every FUSE
  thread. This was found by reasoning, not seen. One FUSE thread now always stays out of such reads.
- I took page cache invalidations to be harmless. The sendfile test then failed once: the file ended at its old size after
  `fstat`. My explanation, from the kernel's `attr_version` rule, is that an invalidation made it discard the size in the
  concurrent reply. Only files with cached pages are invalidated now, and the manual states the remaining case.
