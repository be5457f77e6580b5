# `close` replaced the time that `futimens` had set after a mapped store

An independent model tester found it on one mount. The kernel wrote the dirty page only at the `close`, and that write got a new time.

The bug is open, and `kernel_cache/test_page_write_replaces_set_mtime.py` is its expected failure.

**Failed attempt.** The mount made the kernel write and drop the pages before it set the time. Another tester showed that this
also drops pages that a read into the mapping has pinned: 5 of 6 runs lost those bytes beside `utime`. That is worse, so it was undone.
