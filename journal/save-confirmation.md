# A timeout counted as the confirmation of a save

A save returned after 1.4 s even if another mount had not dropped its pages. The documents admitted that for a stopped or
cut-off mount. Independent model testers showed that it breaks the second promise, also on healthy mounts.

| Test | Why the confirmation was late |
|---|---|
| `stale_mapping_behind_full_buffer` | The invalidation waited for the write of a dirty page |
| `leader_pause_stale_size` | The reader found the new metadata leader later than the writer |
| `stopped_mount_maps_old_pages`, `cut_off_mount_maps_old_pages` | It never came. `page_guard` adds a dirty page, and a killed mount |

The simulator's `saves_beside_external_caches` and `saved_reads` now require a current cache on the paused client too.

## Fix

A save waits until each other mount has confirmed, or its session has ended. All attempts share a `save_id`, so that a
retry does not wait for later notifications.

An evicted mount must have no pages. A separate process, the page guard, holds the FUSE descriptor and drops them when the
session's lease of 20 s expires, or the mount dies. No page read is answered without that lease.

The timeout had also ended deadlocks, in which a confirmation waits for a save of its own mount:

| The confirmation waited for | Now |
|---|---|
| A truncating open | Those are ordinary truncations |
| A lower size, which the kernel ignores during a local truncation or `fallocate` | It does not wait. The pages are gone, and a read of the last one lowers the size |
| A page whose read waits for that | It drops the pages around the running reads, which are repeated |
| A dirty page, which the kernel does not write during a local truncation | After 5 s that truncation, which has been applied, [fails with `EINTR`](truncation-fails-with-eintr.md) |

## Cost

A mount that is stopped, cut off or dead delays the saves of each file that it has open until it resumes or is evicted,
so for up to 60 s instead of 1.4 s. While the metadata service is down, mappings block after 20 s, as cached reads do.
Each mount has one more process.

## What remains

- No process runs while the whole machine or control group is frozen. After it resumes, a mapping can be read before the guard runs.
- The guard has [limits](page-guard-limits.md), and later got a [fence for the size](design/size-fence.md).
