# The page guard missed pages, or finished late

**Found by** the model developer of [the guard's early start](page-guard-starts-late.md); both were known issues.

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
