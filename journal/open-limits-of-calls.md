# Limits of individual calls that remain (open)

Model testers found these, and all are documented. Each test is an expected failure in `tests/regressions`.

| Symptom | Cause, and why it remains | Test |
|---|---|---|
| Sequential `O_SYNC` writes to a shared file fail with `EINTR`, if the mount cannot inspect the caller | The request may continue a vector. A [range lock](late-last-block.md) would make that safe, but the write's save waits for other mounts' page reads and writes, which would wait for the lock | `synchronous_write_is_refused` |
| The descriptor's offset after an append omits other mounts' unsaved appends | The kernel sets it from its own size before the request, and the reply has only a count | `offset_after_append` |
| A lost unsaved write reads as zeros below a saved size or a saved write | Cutting the file would remove saved data, and a dead mount cannot name its lost ranges; see [lost-writes.md](lost-writes.md) | `lost_write_below_saved_size` |
| A mount that is paused during an append across a multiple of 4 MiB blocks other appends | See [paused-appender-blocks-appends.md](paused-appender-blocks-appends.md) | `paused_large_append_blocks_appends` |
