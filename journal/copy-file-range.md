# `copy_file_range` lost and corrupted data

Independent model testers found three bugs in the mount's own implementation of the call.

| Test | How it showed | Cause |
|---|---|---|
| `interrupted_copy` | A killed `cp` kept writing for seconds, and corrupted the file that the next `cp` saved | One request copied up to 256 MiB, and continued after its killed caller had been answered |
| `osync_copy_file_range_lost` | A copy into an `O_SYNC` descriptor was lost in a crash of the mount | The request has no open flags, and the kernel sends no `FSYNC` for it |
| `copy_drops_mapped_stores` | 3 to 8% of the stores to other bytes of the target's page were lost | After the reply, the kernel truncates the target's cached pages, dirty or not |

## Fix

The mount answers `EOPNOTSUPP`, after it has [dropped the source's pages](copy-misses-unsaved-write.md). The kernel then copies through a pipe, as for `sendfile`: it checks for signals between
fillings, and each write request has the descriptor's flags. The mount could not have prevented the truncation of the pages.

`ftruncate` and `fallocate` had ignored `O_SYNC` too, and now save a new size.

## Cost

The data passes through the kernel, in writes of 16 pages. I did not measure the rate. Like `sendfile`, a copy ends at the
kernel's size of the source, which includes every saved write.
