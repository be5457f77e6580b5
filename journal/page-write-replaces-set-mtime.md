# `close` replaced the time that `futimens` had set after a mapped store

An independent model tester found it on one mount. The kernel wrote the dirty page only at the `close`, and that write got a new time.

The mount now makes the kernel write and drop the pages before it sets the modification time, so that call waits for them.
`kernel_cache/test_page_write_replaces_set_mtime.py` failed without that.
