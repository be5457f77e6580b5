# Mounts that were evicted, stopped or unmounted

A kernel or a client kept serving its caches after its session had ended.

## A mount's mappings returned old bytes after it was stopped

**Found by** an independent model tester.

**Symptom.** After `SIGTERM` of a mount with 512 MiB of mapped pages, a mapping returned an old byte for 0.1 s after another
mount's save. After `umount -f`, it does so without a limit.

**Cause.** The session ended first, so saves no longer waited. The page guard dropped the pages only at the exit.

**Fix.** The mount fails further reads of pages, and has the kernel write and drop all of them, before it ends its session.

**Test.** `tests/regressions/eviction/test_ended_mount_serves_old_pages.py`.

`umount -f` has [its own fix](#mappings-returned-old-bytes-after-umount--f).

**Cost.** The shutdown waits for the drop, and for the cluster if there are dirty pages. A second signal ends it.

## Two sessions shared a kernel inode

Independent model testers found four bugs of descriptors that were open at an eviction, and one of a revoked mount.

| Test | How it showed |
|---|---|
| `fsync_on_evicted_descriptor` | `fsync` on an old descriptor succeeded without saving the new session's writes |
| `evicted_mapping_still_writes` | An old mapping changed the file through a new descriptor, and its `msync` saved nothing |
| `evicted_descriptor_reads_stale_pages` | An old mapping returned the pages that a new descriptor had read, after later saves |
| `lock_outlives_process_after_eviction` | The close of an old descriptor consumed the record of a new lock |
| `revoked_mount_hangs` | Reads waited for a renewal that a revoked credential can never get |

### Cause

The kernel has one inode and one page cache for all descriptors of a file, and the mount had one `OpenInode`.
The renewal loop retried the permanent error `Revoked`.

### Fix

When a session ends, the mount drops the pages of its open files, and raises their kernel sizes so far that every read
sends a request and fails. It then increments their FUSE generations. The next lookup makes the kernel create another inode,
and fail the calls on the old one. An open that reaches the old inode gets `ESTALE`, after which the kernel repeats it.
A client confirms an operator's eviction only after that. `Revoked` ends the session.

Forwarding `fsync` to the new session would have saved an evicted lock holder's stores over the next holder's data.

### Cost

`fstat`, `fsync` and `close` of an old descriptor give `EIO` once its file has been looked up again, and it cannot be
reopened through `/proc/self/fd`. The mount keeps a small entry for each such file until it ends. I tested only Linux 7.3.

## An evicted client's write appeared after a read without it

**Found by:** the protocol model, whose property was then narrowed.

**Symptom:** With fewer than three usable servers, a read after an eviction returned old bytes. A later read returned
the evicted client's write.

**Cause:** A primary that is cut off orders the write, another member answers the read alone, and the primary later
coordinates. The narrowed property assumed that the reader waits for a lease, but one that already shares the file does
not.

**Fix:** After an eviction since the activation, only the primary answers alone, unless the reader's lease rules out
unsaved writes. The model's property covers degraded reads again.

**Test:** `evicted_write_at_an_isolated_primary` failed in 10 of 10 seeds without the fix. The model has the rule
`degraded-eviction`.

**Cost:** With fewer than three usable servers, more reads of files that are being written wait. A server cannot tell
which files the evicted client had open.

## Mappings returned old bytes after `umount -f`

**Found by** an independent model tester.

**Symptom.** After `umount -f` of a busy mount, a mapping and `sendfile` kept returning bytes from before another mount's save.

**Cause.** The command aborts the connection, which then accepts no notification. The mount ended its session with the pages cached.

**Fix.** The kernel drops the pages of a file with direct I/O at each `mmap`, without a request. Before it ends its session, the mount duplicates
the processes' descriptors of its files with `pidfd_getfd`, and maps each once. It also applies `MADV_PAGEOUT` to their mappings.
The first version failed 2 of 20 runs: between the abort and that step, the mount confirmed a save whose notification had failed. Such a confirmation now waits.

**Tests.** `ended_mount_serves_no_old_pages` and `forced_unmount_drops_pages_without_a_descriptor`.

**Cost.** One search of `/proc` after such an abort. Programs that run from the mount then get `SIGBUS`, as after `SIGTERM`.

**Still open.** The mount cannot reach a process that it may not trace. Without any descriptor, the kernel keeps a page that is dirty or has several
mappings; the second test has that as an expected failure. A descriptor of the mount's own would cover both. It was not built, because it would keep
the mount busy, and its close at the mount's exit would wait for the mount.

## The page guard missed pages, or finished late

**Found by** the model developer of [the guard's early start](#the-page-guard-finished-after-the-eviction); both were known issues.

**Symptom.** A stopped mount had 4,096 dirty pages. After its eviction, a mapping returned old bytes from a page between them.

**Causes**
- A dirty page is unreadable only while a notification waits at it, which occupies a thread. The guard stopped at 2,048.
- It split a range of 2^51 pages, so it needed 13 steps to reach one page. Each repeated drop stalled new threads at the same pages.
- It started 1 s before the deadline, however many pages there were, and left the pages that were read after that until the deadline.

**Fix.** The mount publishes each file's cached end offset, and the number of pages read. The guard starts earlier for more pages, repeats the
drop after further reads, skips the pages that it has locked, and uses as many threads as the system can spare.
Splitting into 16 equal parts needed over 8,192 threads for the test. Parts whose lengths are powers of 16 need 4,755.

**Tests.** `stopped_mount_drops_the_pages_between_many_dirty_ones`. The schedule has unit tests. The old guard was not late
with 8 GiB of clean pages and one processor, so no test with processes shows that part.

**Cost.** One write to a memory file for each read of pages, or two if it raises the end offset. A mount drops its pages when it has cached about 50 GiB.
A stopped mount's guard can occupy a quarter of the allowed tasks, which count in the load average. Not measured.

**More dirty pages than the guard may have threads.** Only a reply releases such a page, and the guard cannot take its write from the device without taking
the mount's other requests. It therefore aborts the connection if it has run out of threads within 2 s of the deadline. The first notification of each file
then passes its dirty pages, whose writes fail. That costs the stores of a mount that might have resumed before its eviction, but they are reported as lost.

**Still open,** with an expected failure:
- A guard that is slower than its estimate. With 400 mappings of 1 GiB and one processor, it was late before and after this fix
  (`stopped_mount_drops_pages_with_many_mappings`). FUSE does not report mappings, and the service cannot wait for the confirmation of a machine
  that may be dead. The default session timeout leaves 40 s more.

## The page guard finished after the eviction

**Found by** CI, in `test_stopped_mount_drops_the_pages_after_a_dirty_one`, which then failed in 2 of 10 runs.

**Symptom.** A stopped mount's mapping returned old bytes after another mount's save.

**Cause.** The guard started at the end of the lease, and needs about 0.3 s to pass a dirty page. With a session timeout of up to
20 s, or `client evict`, the session ends together with the lease.

**Fix.** The guard also drops the pages 1 s before the lease ends. A guard that needs longer can still be late in those cases.

**Cost.** A mount whose lease comes within 1 s of its end loses its cached pages.

[A later fix](#the-page-guard-missed-pages-or-finished-late) covers more pages.

## An eviction beside `SEEK_END` stalled other mounts for 10 s

**Found by** an independent model tester, as a regression of [the fence's barrier](#seek_end-returned-a-size-near-263-during-an-eviction).

**Symptom.** While a mount with uninspected `SEEK_END` calls was evicted, another mount's extending write took 10 s.

**Cause.** A `SEEK_END` on an evicted descriptor queried the size in the new session, under the inode lock. The query waited for the end of the old
session, that for the fence, and the fence for the lock.

**Fix.** The call fails with `EIO` as soon as its descriptor's session has ended.

**Test.** `eviction_ends_a_waiting_seek`.

**Cost.** None known: the call already gave `EIO` after its query.

## `SEEK_END` returned a size near 2^63 during an eviction

An independent model tester found it. `seek_returns_fence_size` shows it.

`SEEK_END` reads the kernel's size when its caller runs again after the reply. By then the
[fence of an eviction](#two-sessions-shared-a-kernel-inode) could have raised that size.

The mount now checks the session and records the caller under one lock with the reply, and the fence waits until the recorded
callers have run.

For a caller outside the mount's PID namespace, that first fix waited only 100 ms (`uninspected_seek_returns_fence_size`).
`SEEK_END` holds the inode lock until it has read the size, so the fence now also waits for a call barrier.

Both waits end after 10 s, because another holder of that lock can wait for the fence. The cost is that an eviction can take that much longer.

That wait also [delayed other mounts](#an-eviction-beside-seek_end-stalled-other-mounts-for-10-s).

## A client whose clock stands still uses its leases after its eviction

**Found by** reading the code. It has not been reproduced on a suspended machine.

**Cause.** A session's validity is measured on `CLOCK_BOOTTIME`, which some hypervisors stop while a guest is suspended.

**Partial fix.** The validity also ends on the wall clock, which a guest agent or NTP corrects after such a suspension. A step of
the wall clock only costs a renewal.

**Why no complete fix keeps leases.** If all clocks of a machine stand still, its state after the suspension is the same as
without one, so no local check can differ. Only a request for each cached read would detect it. Such a client learns of its
eviction with the reply to its next poll, or that poll's timeout, and it can never write.

**Test.** `wall_clock_ends_the_validity_while_the_boot_time_stands_still`, a unit test of the session's clock. The regression
case `frozen_machine_maps_old_pages` is an expected failure: a program that resumes before the mount and its page guard reads
old mapped pages.

**Cost.** One more clock reading for each use of a lease. Not measured.
