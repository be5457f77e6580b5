# Bytes that `read` put into a shared mapping were lost

An independent model tester read one file into a mapping of another, as `readinto` does with a NumPy memmap. `msync`
succeeded, but 2 to 5% of the reads were not in the file (`read_into_mapping_is_lost`).

## Cause

Each `read` is direct I/O, so the kernel pins the buffer's pages before the request and fills them at the reply. An
invalidation in between removes the pages from the cache, pinned or not. A `stat`, another open, the 50 ms timer of a shared
file, and another mount's save each caused one.

## Fix

The mount no longer requests `FUSE_AUTO_INVAL_DATA`, and a further open keeps the cache. The other two invalidations are
needed. Delaying them during reads leaves a race, because the pages are pinned before the mount learns of the read.

If the buffer is a shared mapping of its own file, the mount therefore also stores the bytes with `process_vm_writev`,
and reads them back. They are then in dirty pages, which an invalidation writes.

An io_uring read lost 39 of 346 records in the same way. The mount now takes its buffer from the caller's submission queues, if all
[pending](stale-submission-overwrites-mapping.md) entries that cover the request agree on the address.

## Cost

While a file that is open for writing has cached pages, each read request on that mount reads `/proc/TID/maps` on another
thread. I did not measure that.

## What remains

The bytes can still be lost if the mount cannot inspect the call, or if it is an `O_DIRECT` read of another file system.
That read sends the mount no request, and no interface shows which pages are pinned. Keeping unchanged pages would avoid it, but needs
the saved ranges in each invalidation, or a comparison of every cached page. Neither was built.
