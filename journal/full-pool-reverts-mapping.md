# In a full pool, a mapping returns to its older bytes (open)

An independent model tester found it with LMDB, which never saves its mapped lock file. Another mount's open or save makes the
kernel write and drop the dirty pages. If that write fails, the next load reads the older bytes. `msync`, `fsync` and `close` report the loss.

No fix was tried. The kernel drops a page whatever the result of its write. Failing the later reads of that page would give `SIGBUS`
instead, but the mount learns of a buffered write's loss only later, and without its range.

`kernel_cache/test_full_pool_reverts_mapping.py` is an expected failure.
