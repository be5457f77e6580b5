# The offset after an append omits other mounts' appends (open)

**Found by** a model tester; it is a known issue.

**Symptom.** Two mounts append in turns. The records are in the right positions, but `lseek(SEEK_CUR)` is too low.

**Cause.** For a direct FUSE write, the kernel takes the offset from its own size before it sends any request, and adds the count of
the reply. That reply has no offset, and `SEEK_CUR` sends no request.

No exact fix is possible in the mount. Two kernels can read the same size at the same time, and both then report the same offset.

| Rejected | Reason |
|---|---|
| Fail the append with `EINTR` if its offset is outdated | Most programs do not repeat a write to a regular file, so they would lose log lines |
| [Watch the size](rwf-append-at-stale-size.md) for each `O_APPEND` descriptor | It covers only appends that do not overlap in time. Each append would wait for every appending mount, so [a paused one would block all](paused-appender-blocks-appends.md) |
| Set the offset through a copy of the caller's descriptor | The kernel stores its own value when the call returns, and the mount cannot act between that and the caller's next call |

**Test.** `tests/regressions/client/test_offset_after_append.py`, an expected failure.
