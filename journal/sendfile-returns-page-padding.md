# `sendfile` returned zeros at the former end of a growing file

A developer's loop of `sendfile_returns_no_zeros_in_place_of_a_concurrent_local_write` failed in 2 of 25 runs, at a load
average of 300 on Linux 7.3.0-fc-v793. **The cause below is inferred. I had only v892, where I could not reproduce it.**

## Cause

Upstream's `filemap_splice_read` takes a reference to a page, and then reads the size. If the thread waits in between, a
write can drop that page and raise the size. The call then returns the zeros that pad the old page. The kernel is
preemptible, and after a synchronous page read the thread can even sleep there, behind the invalidation's lock.

v892 has no such window. With a 40-line FUSE server that raised the size from 1 to 10 during a page read, `sendfile`
returned 1 byte, so this kernel limits the call before it gets its pages. On it, the old build returned no zeros in 29 runs
of the test and in over 5 million other calls: pinned beside busy loops, below real-time writers, beside saves, and with
the mount or single threads of it stopped for up to 300 ms. I found no other path to such zeros by reading.

## Fix

The mount records the threads that have read a padded page in a splicing call. After it has dropped such a page, it raises
the size only when each of them sleeps or has used a tick of CPU time. `page_padding.rs` has unit tests of that wait.

The page itself cannot be corrected: the kernel detaches it before the write request.

## Cost

The first write past a page that was spliced waits for its readers: up to 20 ms of a busy reader's CPU time, and up to 10 s
if one waits for a page of any file. A tester saw appends fall from 346 to 38 a second beside a busy reader, in one run.

## Only where it is needed

That cost was paid on kernels without the window too. At its start, the mount now splices its unlisted file of 2 bytes, and raises the size
during the page read. If the call returns no more than 2 bytes, the kernel has limited it before, or has read no page, and no
reader is recorded. After a failed probe the mount waits as before. I had no kernel on which the probe finds the window.

## What remains

The mount does not know a thread that it cannot inspect, or that has so far found every last page in the cache.
