# Stores to a mapped header cleared another mount's saved bytes after a truncation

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
