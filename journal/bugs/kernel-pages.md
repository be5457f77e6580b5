# Pages in the kernel's cache

The kernel kept, wrote or dropped pages of a file that another mount was changing.

## `copy_file_range` copied bytes that another mount had overwritten

An independent model tester found it after the copy had [moved into the kernel](split-calls.md#copy_file_range-lost-and-corrupted-data). The kernel copies from
its page cache, which keeps the pages of a shared file for 50 ms unless a save drops them.

The mount had answered `ENOSYS`, after which the kernel sends no further requests. It now drops the source's pages, and
answers `EOPNOTSUPP`, which applies to one call. `copy_misses_unsaved_write` shows it.

Each call costs one more FUSE request, and reads a shared source again. `sendfile` and `splice` send no request for a
cached page, so they still follow only saved writes at once.

### An attempt for `sendfile` and mappings

A mount that had read pages held a lock like the size watch, and each unbuffered write of another client then waited for an announcement, as a save does.
`sendfile` then saw unsaved writes and sizes, and a mapped store of the cached value replaced them, in one run of each case.

It was not kept. `sendfile_returns_no_zeros_of_a_growing_file_beside_lookups_of_its_name` had not ended when its run was stopped after 150 s,
on an overloaded machine; I did not find out whether it was slow or hung. By design, a paused reader also blocked plain writes until its eviction.

It did not help a mount that had read no page: the kernel ends a copy at its own size without a request (`copy_reaches_the_end_of_a_returned_write`).
Only a size watch by every reader would.

## The kernel's size and link count disagreed with the mount

Independent model testers found these bugs, except the false zeros, which a developer's stress test had shown.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `attribute_change_drops_mapped_stores` | `fchmod` discarded stores to a file that another mount was extending | The kernel adopts the size of a `SETATTR` reply. If that is lower *or higher* than its own, it discards the pages beyond the lower one | The reply has exactly the highest size that the kernel was given, and no size is sent until the reply has been applied |
| `mapping_faults_below_stat_size` | `SIGBUS` below the size that `fstat` had returned | A local write counted as known to the kernel before its reply was applied | `stat` sends each size that no notification has covered |
| `truncating_open_hides_saved_write` | `sendfile` saw an empty file after `O_TRUNC` had raced with a write | With `FUSE_ATOMIC_O_TRUNC`, the kernel sets its size to 0 twice after the open | The mount no longer requests that feature. The truncation is a `SETATTR`, as for `ftruncate` |
| `link_fails_for_existing_file` | `link` gave `ENOENT` | The kernel adopted the count after an `unlink`, and decremented it again at that call's reply | A reply with a lower count waits until the running removals are applied |
| `blocking_pool_deadlock` | More than 512 `stat` calls deadlocked the mount | Notifications that waited for a page filled the thread pool that its read needed | They have a pool without a limit |
| `moved_mount_sigbus` | `SIGBUS` once the mount had left its path | Lowering a size needs a descriptor, which the mount opened by that path | It first searches the reader's descriptors and mappings. It also remembers the sizes from before an open, so that a file that has not shrunk needs none |
| `unprivileged_mount_sigbus` | The same on a mount without root, while a call held the root directory's lock | The path needs that lock | The same |
| `false_zeros_beside_truncation` | `sendfile` returned zeros beside another mount's truncation | A `stat` or a read lowered the size before the invalidation, and the kernel cleared the rest of a page that was in a pipe | The mount drops that page first. Its own `statx` can no longer raise the size |
| `read_during_truncation_fails` | `EIO` and `SIGBUS` while a local `fallocate` waited for a paused mount | The kernel ignores sizes during that call, and the mount gave up after 1,000 attempts | It makes no attempt until the call has ended |

A first version of the first fix only raised the reply to the known size. It still lost 1 of 4,627 stores.
A semaphore for notifications would have let one stalled file block the invalidations of all others.

The third fix also removed a timeout: a save had waited at most 1 s for another mount's truncating open.

### Cost

`O_TRUNC` of an existing file takes four more requests to the metadata service. The first `stat` after a write that has
extended an open file sends a notification. I measured neither.

## In a full pool, a mapping returns to its older bytes (open)

An independent model tester found it with LMDB, which never saves its mapped lock file. Another mount's open or save makes the
kernel write and drop the dirty pages. If that write fails, the next load reads the older bytes. `msync`, `fsync` and `close` report the loss.

No fix was tried. The kernel drops a page whatever the result of its write. Failing the later reads of that page would give `SIGBUS`
instead, but the mount learns of a buffered write's loss only later, and without its range.

`kernel_cache/test_full_pool_reverts_mapping.py` is an expected failure.

## An io_uring read into a mapping was lost with an indirect submission queue

**Found by** an independent model tester.

**Symptom.** A program that always uses its ring's first entry reads into a shared mapping. 59 to 110 of 1,000 reads were
missing from the saved file.

**Cause.** The mount took a position of the queue for the index of its entry, and ignored the array between them.

**Fix.** It reads the array. The ring does not say whether it has one, so zeros count as an array only for a position whose
own entry was never used. The array of a ring with 32-byte completions is still not found.

**Test.** `tests/regressions/io_uring/test_indirect_submission_loses_read.py`.

**Cost.** One more read of the caller's memory for each search of a ring.

## Stores to a mapped header cleared another mount's saved bytes after a truncation

**Found by** an independent model tester.

**Symptom.** One mount keeps storing to the first bytes of a mapping. Another truncates the file within that page, writes 200
bytes at its end, and saves. In 1 to 3% of the rounds, those bytes became zeros.

**Cause.** The mount lowers the kernel's size with a `statx`, and confirmed the truncation as soon as the size had changed. That call
then clears the rest of the last page, for which it needs the page's lock. A trace of the mount showed how late that can be:

```text
 0 ms  statx adopts the size 100, and waits for the page
45 ms  the other mount's save raises the size to 300
59 ms  the page is read with 300 bytes; statx gets its lock and clears 200 of them
60 ms  the page is written, and its zeros differ from its copy
```

**Fix**, in `page_clearing.rs`.

- A growth waits for the calls that are lowering the size: that `statx`, or a local truncation. The kernel is made to ignore a
  lower size in the reply to any other `stat` or lookup, whose end the mount cannot see.
- The kernel also clears the rest of its last page at a writeback. A page that was read with data beyond the kernel's size is therefore dropped again after the growth.
- If a page has none of its bytes left beyond such a size, those zeros are no stores. That protects saved bytes after the wait's timeout.

| Failed attempt: zeros count as unchanged beyond | Result |
|---|---|
| Each size that the kernel has got since the page's read | 6 of 6 runs failed, because it had got the size before the read |
| That, and the end of each partial write of the page | 14 of 20 runs failed |

**Test.** `kernel_cache/test_mapped_header_clears_saved_tail.py`. Its three cases with a remote truncation failed without the fix.

**Cost.** The first growth after a truncation can wait for a page read, for up to 10 s. A growing `ftruncate` waits for only 250 ms,
because it blocks the writes of pages. After either timeout, a mapping can briefly see the zeros, and lose stores beyond the lower size.

## A mapped store undid another mount's saved write to its page

**Found by** a model developer, among the documented exceptions to the promises.

**Symptom.** Three mounts map one file, store adjacent slices of 100,000 bytes and call `fsync`. 11,129 of the 600,000
saved bytes were then wrong. No node failed.

**Cause.** The kernel writes a dirty page as a whole. Even the invalidation that another mount's save causes wrote the
page's old bytes over that save.

**Fix.** The mount keeps a copy of each page that the kernel reads while the file has a writable descriptor. If another mount
can have changed the file, a write of pages omits unchanged bytes. The kernel does not report reclaimed pages, so the mount
makes it drop the oldest beyond 256 MiB.

| Option | Result |
|---|---|
| Write only the changed bytes | Small integers over zeros give 512 requests and index entries for each page. Not built |
| Omit both ends, ranges of 128 bytes or more and up to 8 others, and the rest only if the file differs there | Chosen |
| Lock the range from that comparison to the write | The holder of a range lock can wait for this mount's dirty page, so both would wait for 10 s. Not built |
| Make each write wait until other mounts have dropped the page | It is exact, but costs each write a round of notifications, and waits for paused mounts. Not built |

**Tests.** `tests/regressions/kernel_cache/test_mapped_store_undoes_remote_write.py`. Its five required cases failed without the fix.

Independent model testers found these faults in the first versions, each now with its case:

| Case | Symptom | Fix |
|---|---|---|
| `test_locked_store_is_lost` | A store under a file lock did not replace the previous holder's unsaved write, in 24 of 30 rounds | A granted lock drops the pages |
| `test_locked_store_beside_page_read` | The same, while the only page was being read and so had no copy | The drop depends on the descriptors, not on the copies |
| `test_mapped_columns_lose_saved_rows` | One write of many pages had over 8 gaps of 4,000 bytes, and 6 of 10 files were damaged | Long gaps are always omitted |

**Still open.** The kernel does not say which bytes were stored.

- A store of the value that the page already has is invisible. It does not replace another mount's unsaved write of
  those bytes since the page's read, which is about 50 ms old at most. The whole page did replace it, so this is new, but it needs
  two mounts that write the same bytes. The last case shows it, as an expected failure.
- A write between the comparison and the page's write can be [undone after a timeout](#a-pages-write-undid-another-mounts-short-pieces).

**Cost.** Up to 256 MiB of memory for each mount, which is also the limit of its cached pages of files that are open for
writing. Random loads from such a mapping of 512 MiB were therefore 220 times slower, in one run. A write of pages to a shared
file takes a read and one request for each gap, so another mount can see a part of an aligned word.
One store in every 128 or 256 bytes took about 3 times as long to save, on a busy machine. A lock, also a non-blocking
one, waits for the writes of dirty pages (`test_nonblocking_lock_waits_for_storage`, an expected failure).

## `mmap` beside another thread's write deadlocked the process

**Found by** an independent model tester.

**Symptom.** One thread overwrote a file with `pwritev`, or with a `pwrite` of 2 MiB, while another one mapped it with `MAP_SHARED`.
Both blocked, and `SIGKILL` did not end the process.

**Cause.** With `FOPEN_PARALLEL_DIRECT_WRITES`, `mmap` waits for the running parallel writes while it holds the process's address
space lock. The mount needs that lock to read the write's arguments and data.

**Fix.** The mount no longer sets the flag, so each write holds the inode lock exclusively, which `mmap` does not take.

**Test.** `tests/regressions/kernel_cache/test_mmap_beside_write_deadlocks.py`.

**Cost.** The overwrites of one file on one mount run one at a time, as extending writes always did. For a shared file without range
leases, their round trips no longer overlap. Not measured.

## A page read hung if `/proc` belonged to another PID namespace

**Found by** an independent model tester.

**Symptom.** On a mount under `unshare --pid` without `--mount-proc`, a `sendfile` after a small write never returned.

**Cause.** The read raises the kernel's size, and waits until that notification has ended or is blocked by the read's own page. It looked
for the notifying thread in `/proc` by its ID in the mount's namespace.

**Fix.** The mount's own threads take their IDs from `/proc/thread-self`, also for the search for dirty pages.

**Test.** `tests/regressions/kernel_cache/test_page_read_hangs_with_foreign_proc.py`.

## `close` replaced the time that `futimens` had set after a mapped store

An independent model tester found it on one mount. The kernel wrote the dirty page only at the `close`, and that write got a new time.

The bug is open, and `kernel_cache/test_page_write_replaces_set_mtime.py` is its expected failure.

**Failed attempt.** The mount made the kernel write and drop the pages before it set the time. Another tester showed that this
also drops pages that a read into the mapping has pinned: 5 of 6 runs lost those bytes beside `utime`. That is worse, so it was undone.

## Writes of dirty pages undid other changes

Independent model testers found these bugs. The mount treated the kernel's write of a dirty page like a new write call.

| Test | How it showed | Fix |
|---|---|---|
| `mapped_store_undoes_local_write` | A page that was read just before a `pwrite` and dirtied elsewhere restored the replaced bytes | Page reads and writes take a range lock against direct changes. A page write omits the bytes of a change until the page has been dropped or read again |
| `mapped_store_undoes_hole_punch` | The same for `fallocate` | The same. The lock ends before the announcement, which waits for other mounts' pages |
| `truncation_undone_by_dirty_page` | The invalidation after another mount's truncation wrote a dirty page, which extended the file again | `File::write_within_size` clips the write, and again if a truncation overtakes it |
| `close_hides_lost_mapped_stores` | The kernel reports a failed page write once, even to a `pread`, and `close` then succeeded | The mount records it as a loss of the inode |

The unit test in `page_writes.rs` forces the order that the first two hit only by chance.

Comparing each page with the bytes of its read would also protect other mounts' writes to that page. It needs a copy of
every cached page, and the kernel does not say when it has reclaimed one.

### Cost

Each write call takes one more mutex. A write of pages beyond the saved size of a shared file queries the size, and
`buffer_shared_writes` no longer buffers pages. I did not measure either.

## Paused readers delayed other mounts' reads

An independent model tester paused four mounts while they read. Another mount's reads then took 8 to 18 s: unsent replies
held the servers' whole read budget, and the paused mounts' requests were ahead in its queue.

A session now gets more of the budget only while it holds less than half of what is free, and only its first read waits in
the common queue. If reads wait all the same, stalled connections are closed after 2 to 4 s instead of 8 to 10 s.

Tests: `test_paused_reader_delays_other_mounts`, and the one in `read_budget.rs`. One session can use at most a third of
the budget, about 45 MiB per server by default. The effect on throughput is not measured.

## Bytes that `read` put into a shared mapping were lost

An independent model tester read one file into a mapping of another, as `readinto` does with a NumPy memmap. `msync`
succeeded, but 2 to 5% of the reads were not in the file (`read_into_mapping_is_lost`).

### Cause

Each `read` is direct I/O, so the kernel pins the buffer's pages before the request and fills them at the reply. An
invalidation in between removes the pages from the cache, pinned or not. A `stat`, another open, the 50 ms timer of a shared
file, and another mount's save each caused one.

### Fix

The mount no longer requests `FUSE_AUTO_INVAL_DATA`, and a further open keeps the cache. The other two invalidations are
needed. Delaying them during reads leaves a race, because the pages are pinned before the mount learns of the read.

If the buffer is a shared mapping of its own file, the mount therefore also stores the bytes with `process_vm_writev`,
and reads them back. They are then in dirty pages, which an invalidation writes.

An io_uring read lost 39 of 346 records in the same way. The mount now takes its buffer from the caller's submission queues, if all
[pending](#the-mount-stored-an-io_uring-read-at-a-finished-reads-address) entries that cover the request agree on the address.

### Cost

While a file that is open for writing has cached pages, each read request on that mount reads `/proc/TID/maps` on another
thread. I did not measure that.

### What remains

The bytes can still be lost if the mount cannot inspect the call, or if it is an `O_DIRECT` read of another file system.
That read sends the mount no request, and no interface shows which pages are pinned. Keeping unchanged pages would avoid it, but needs
the saved ranges in each invalidation, or a comparison of every cached page. [A later attempt](direct-read-into-mapping.md) found no fix.

## A truncation kept its own kernel's pages if another mount extended the file meanwhile

An independent model tester found that truncated bytes returned, and replaced another mount's saved data.
`regrowth_hides_truncation` shows it with and without a fault.

The kernel discards only the pages beyond the size in the reply, and that size included the later growth.

### Fix

After it has truncated a shared file, the mount drops the removed pages itself. Until that ends, page writes omit their bytes,
as after a hole punch. Replying with the requested size would have hidden growth that this mount had already confirmed.

### Cost

A truncation of a shared file that removes dirty pages takes 250 ms longer, and at least 500 ms longer if the file has grown again.

### What remains

The fix did not apply if the other mount opened the file only between the truncation and its reply. It now also applies under the exclusive
lease, where it waits 10 ms for dirty pages. **No test confirms that change**, so the case below remains an expected failure.

`open_during_truncation` has the calls of that race. It hit it only while the mount's threads were paused at random through `ptrace`, in 1 of 862 rounds.
Delaying every 13th `futex` call of the unfixed mount by 150 ms did not hit it in three runs of 40 s.

## A timeout counted as the confirmation of a save

A save returned after 1.4 s even if another mount had not dropped its pages. The documents admitted that for a stopped or
cut-off mount. Independent model testers showed that it breaks the second promise, also on healthy mounts.

| Test | Why the confirmation was late |
|---|---|
| `stale_mapping_behind_full_buffer` | The invalidation waited for the write of a dirty page |
| `leader_pause_stale_size` | The reader found the new metadata leader later than the writer |
| `stopped_mount_maps_old_pages`, `cut_off_mount_maps_old_pages` | It never came. `page_guard` adds a dirty page, and a killed mount |

The simulator's `saves_beside_external_caches` and `saved_reads` now require a current cache on the paused client too.

### Fix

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
| A dirty page, which the kernel does not write during a local truncation | After 5 s that truncation, which has been applied, [fails with `EINTR`](#a-truncation-beside-a-dirty-page-fails-with-eintr) |

### Cost

A mount that is stopped, cut off or dead delays the saves of each file that it has open until it resumes or is evicted,
so for up to 60 s instead of 1.4 s. While the metadata service is down, mappings block after 20 s, as cached reads do.
Each mount has one more process.

### What remains

- No process runs while the whole machine or control group is frozen. After it resumes, a mapping can be read before the guard runs.
- The guard has [limits](ended-sessions.md#the-page-guard-missed-pages-or-finished-late), and later got a [fence for the size](../design/size-fence.md).

## A save did not wait for a paused mount that had just opened a small file

**Found by** an independent model tester.

**Symptom.** A mount was paused for 3 s, within 20 ms after an open. Another mount saved the file. `sendfile` on the first then returned the old bytes, or none.

**Cause.** Such an open has no handle yet. The writer waited only until the directory's read lease expired, but the kernel keeps its size and pages.

**Fix.** From feature version 3, an open of a small file for writing waits while another session holds the directory's retention lease and has not
confirmed its recall. That session confirms only when its files have handles. A new leader takes each such holder for a reader, and reads the directory's entries.

Giving each of the mount's opens a handle would also work, at one commit for each small file that is read.

**Test.** `save_skips_deferred_open`, also with a change of the leader.

**Cost.** A mount that stops while it reads a directory's small files blocks their writers until it resumes or is evicted, instead of 0.5 s.
A new leader reads up to 262,144 entries before it serves requests. Not measured.

**A moved file.** The leader found the directory through the file's last leased name, and so missed a file that got a name in another directory during
the pause. It now also checks the directories that retain the file, and a new leader recalls the holders at once. Making the move wait would be simpler, but
a paused reader would then block renames beyond 0.5 s.

**Beyond that number.** A new leader used to ignore a directory that it did not read. It now takes every small file for an entry of it, until its holders
have confirmed. Reading no directory at all would be simpler, but one dead mount would then block all writers of small files for 60 s after
an election. A parent ID in each inode would be exact only for new files with one link.

**Four further gaps,** found by reading the code. `saves_beside_a_paused_deferred_open` covers the first two, and a test of the state the third.

| Gap | Fix |
|---|---|
| A new leader kept one directory for each file, so a hard link in a second retained directory hid the first | Each inherited directory has its own set of files |
| A reader's own rename recalled none of its leases, so it had no unconfirmed recall to wait for | The open recalls the directories that retain its file |
| A rename could commit between the leader's check of an open by name and that open | The state refuses such an open, and the client opens by ID |
| A retention lease from a new leader could be used with the old leader's read lease | It waits for the new leader's first 0.5 s |

## `sendfile` returned zeros at the former end of a growing file

A developer's loop of `sendfile_returns_no_zeros_in_place_of_a_concurrent_local_write` failed in 2 of 25 runs, at a load
average of 300 on Linux 7.3.0-fc-v793. **The cause below is inferred. I had only v892, where I could not reproduce it.**

### Cause

Upstream's `filemap_splice_read` takes a reference to a page, and then reads the size. If the thread waits in between, a
write can drop that page and raise the size. The call then returns the zeros that pad the old page. The kernel is
preemptible, and after a synchronous page read the thread can even sleep there, behind the invalidation's lock.

v892 has no such window. With a 40-line FUSE server that raised the size from 1 to 10 during a page read, `sendfile`
returned 1 byte, so this kernel limits the call before it gets its pages. On it, the old build returned no zeros in 29 runs
of the test and in over 5 million other calls: pinned beside busy loops, below real-time writers, beside saves, and with
the mount or single threads of it stopped for up to 300 ms. I found no other path to such zeros by reading.

### Fix

The mount records the threads that have read a padded page in a splicing call. After it has dropped such a page, it raises
the size only when each of them sleeps or has used a tick of CPU time. `page_padding.rs` has unit tests of that wait.

The page itself cannot be corrected: the kernel detaches it before the write request.

### Cost

The first write past a page that was spliced waits for its readers: up to 20 ms of a busy reader's CPU time, and up to 10 s
if one waits for a page of any file. A tester saw appends fall from 346 to 38 a second beside a busy reader, in one run.

### Only where it is needed

That cost was paid on kernels without the window too. At its start, the mount now splices its unlisted file of 2 bytes, and raises the size
during the page read. If the call returns no more than 2 bytes, the kernel has limited it before, or has read no page, and no
reader is recorded. After a failed probe the mount waits as before. I had no kernel on which the probe finds the window.

### What remains

The mount does not know a thread that it cannot inspect, or that has so far found every last page in the cache.

## `sendfile` rarely returned zeros beside another mount's truncation

**Found by** repeated runs of the regression case `false_zeros_beside_truncation`.

**Symptom.** On an overloaded machine, the case failed in 1 of 62 runs. The zeros started at the size of the *previous* round, and
ended with that page.

**Cause and fix.** The `statx` that had lowered the size [cleared a page after the next growth](#stores-to-a-mapped-header-cleared-another-mounts-saved-bytes-after-a-truncation).

**Failed attempt.** Dropping the last page before each attempt to lower the size, and two similar changes, still left 1 of 1,209 rounds
with zeros while random threads of the mount were paused.

**Test.** That case. Its variant with stores keeps the page's lock busy, and failed in 2 of 3 runs without the fix.

## A page's write undid another mount's short pieces

**Found by** repeated runs of `test_saved_writes_between_many_stores`, in 5 of 120.

**Cause.** A page with many gaps between its stores [is compared with the file](#a-mapped-store-undid-another-mounts-saved-write-to-its-page), and written
as a whole where they agree. Another mount could write between those two steps.

**Fix.** Each write of a shared file's pages locks its range on the storage servers. The lock's holder can wait for these pages, so
after 2 s the mount goes on without it, and writes only the changed bytes. Always doing that would cost an extent for each stored word.

**Test.** `kernel_cache/test_short_pieces_are_undone.py` lost 20 of 577 and 49 of 471 pieces without the fix.

**Cost.** Three more round trips for each such write. A mount that stops during one blocks its range for up to 10 s.
A tester found that a synchronous copy into the same block waited 2 s for each dirty page. The writes in the 2 s after a timeout now
take no lock, so it waits once (`test_sync_copy_waits_for_own_lock`, an expected failure).

**What remains.** A piece can still be undone if the locked write takes over 10 s, if another mapping has had that timeout, or if the
group's servers change during it.

## The mount stored an io_uring read at a finished read's address

**Found by** an independent model tester, as a regression of [the fix for reads into mappings](#bytes-that-read-put-into-a-shared-mapping-were-lost). No release has it.

**Symptom.** A read into a private buffer also replaced saved bytes in a shared mapping, into which another ring had once read the same range.

**Cause.** The running read's submission entry had been reused, so the finished one was the only match.

**Fix.** Only the entries between a queue's head and tail count. The kernel advances the head after it has issued them, so they have not
completed earlier. A linked or deferred read into a mapping is therefore unprotected.

**Test.** `tests/regressions/io_uring/test_stale_submission_overwrites_mapping.py`.

## A truncation beside a dirty page fails with `EINTR`

An independent model tester found it with a third mount that was paused for 12 s. `truncation_fails_with_eintr` has that
case, and one without a fault, in which two mounts with dirty pages truncate at once.

`uninspected_growth_deadlocks` shows a variant that never ended: the growing truncation of a caller that the mount cannot
inspect had no such timeout. It now has it. The other cases are expected failures.

### Cause

The kernel writes no page during a truncation, so this mount could not confirm another mount's save until its own truncation
was confirmed. That can be a deadlock, which the mount [ended after 5 s](#a-timeout-counted-as-the-confirmation-of-a-save) by failing the truncation.

### A failed attempt

No other mount may write to a page that is dirty here, so I confirmed a save after dropping only the other pages, unless the
known size cut a dirty one. The timeout became 75 s. Both cases passed 20 times, but an independent model tester broke it:

| Case | Result |
|---|---|
| `confirmed_truncation_keeps_dirty_page` | A regrowth hid the cut, and the dirty page then replaced saved bytes |
| `three_truncations_deadlock` | Two mounts refused to confirm each other for 75 s, after a third had cut their pages |
| 700 scattered dirty pages | They exceeded the limit of waiting notifications, with the same delay |

I undid it. A correct version needs the lowest size that the file has had since each dirty page was read.

| Option | Why it is not built |
|---|---|
| Write the pages before the truncation, and hold page reads until it ends | The kernel does not always send a request before the `SETATTR` |
| Return success without the confirmations | The paused mount's mapping could then read the removed bytes |

`interrupted_truncation_keeps_data` requires that such calls end, take effect, and lose no store.

## Truncations on two mounts caused `SIGBUS` below every size

An independent model tester found it. `truncations_on_two_mounts_cause_sigbus` shows it.

### Cause

After its reply, a local truncation waits for each locked page, and the kernel adopts no size until it returns. If another
mount had shrunk the file further, the read of the last page waited for a lower size. It failed after 1,000 attempts.

### Fix

The read detects that the truncating thread waits for a page, and returns its data without lowering the size. The other mount's
truncation has not returned by then, and the local one drops the page. A read with a whole page beyond the end fails at once
instead, after which the kernel reads only the page that it needs.

The reply to a truncation also includes each lower size that the mount has confirmed during it.

### What remains

`sendfile` can get `EIO` for a page that the other mount is removing (`sendfile_fails_for_removed_page`, an expected failure). A short reply
would give it zeros instead, because the kernel adopts no size then. If the mount cannot inspect the truncating thread,
the read fails as before.
So it does beside a local `fallocate` (`fallocate_beside_truncation`, an expected failure).

## A lock did not order mapped stores with another mount's writes

**Found by** an independent model tester, without any fault.

| Case in `kernel_cache/` | Symptom | Cause |
|---|---|---|
| `test_unlock_keeps_dirty_page` | A store under a lock replaced the next holder's saved write, in about 9 of 10 rounds | The page stayed dirty after the unlock, until that save made the kernel write it |
| `test_lock_file_keeps_stale_page` | With a separate lock file, a saved store of the cached value was lost in 24 of 30 rounds | A grant dropped only the locked file's pages |

**Fix.** The mount writes and drops the pages of all shared files that it has open for writing after each grant, and before an
unlock, downgrade or close that can end a lock. It does the same for a file before it returns its exclusive lease,
because the next holder may open the file only under its lock. Both cases failed without the fix.

Another tester broke the first version with a store under a shared lock, and with an open beside a local `fallocate`
(`test_lock_misses_mapped_stores`).

**Cost.** Those calls, and another mount's open, wait while the kernel writes the dirty pages one by one (`test_open_waits_for_single_pages`).

**What remains.** The lease is returned without them if a local change of the size takes over 5 s.
