# `copy_file_range` lost and corrupted data

Independent model testers found three bugs in the mount's own implementation of the call.

| Test | How it showed | Cause |
|---|---|---|
| `interrupted_copy` | A killed `cp` kept writing for seconds, and corrupted the file that the next `cp` saved | One request copied up to 256 MiB, and continued after its killed caller had been answered |
| `osync_copy_file_range_lost` | A copy into an `O_SYNC` descriptor was lost in a crash of the mount | The request has no open flags, and the kernel sends no `FSYNC` for it |
| `copy_drops_mapped_stores` | 3 to 8% of the stores to other bytes of the target's page were lost | After the reply, the kernel truncates the target's cached pages, dirty or not |

## First fix

The mount answered `EOPNOTSUPP`. The kernel then copies through a pipe, as for `sendfile`: it checks for signals between
fillings, and each write request has the descriptor's flags. That made `cp` within a mount four times as slow, because the data passes
through the kernel in writes of 16 pages.

`ftruncate` and `fallocate` had ignored `O_SYNC` too, and now save a new size.

## Second fix

The mount copies again, and avoids each cause:

- A request copies in writes of 8 MiB, and a killed caller withdraws the rest. One write per request would have returned short
  counts to programs that have got full ones.
- The mount knows the descriptor's flags from its open, and saves a synchronous copy.
- It copies only whole pages, or up to the new end of the file. The pages that the kernel discards then have no other bytes, so a
  concurrent store is ordered before the copy, as for a hole punch. The other calls get `EOPNOTSUPP`.

I had planned to refuse a target with an `O_RDWR` descriptor instead, and to make such an open wait for the inode lock. The alignment
needs no new state. A target with cached pages is refused for another reason: its recall would wait for the copy, whose read of the
source can wait for another mount's recall.

Like `sendfile`, a copy ends at the kernel's size of the source, which includes every saved write.
