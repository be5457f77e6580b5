# A mapped store undid another mount's saved write to its page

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
- A write between the comparison and the page's write can be [undone after a timeout](short-pieces-are-undone.md).

**Cost.** Up to 256 MiB of memory for each mount, which is also the limit of its cached pages of files that are open for
writing. Random loads from such a mapping of 512 MiB were therefore 220 times slower, in one run. A write of pages to a shared
file takes a read and one request for each gap, so another mount can see a part of an aligned word.
One store in every 128 or 256 bytes took about 3 times as long to save, on a busy machine. A lock, also a non-blocking
one, waits for the writes of dirty pages (`test_nonblocking_lock_waits_for_storage`, an expected failure).
