# An uninspected `RWF_APPEND` landed before the end of the file

**Found by** the model developer of [the first fix](uninspected-rwf-append.md); it was a known issue.

**Symptoms**
- The append filled a hole before another mount's unsaved write, or overwrote that write if it followed a plain one.
- Beside another mount's appends and saves, 3 of 2,000 records were lost.
- As a regression of the first fix, a plain write over another mount's unsaved data failed with `EINTR`.

**Cause.** The kernel takes the offset from its own size, which lacked unsaved writes, and could rise before the request arrived.

**Fix**
- The mount *watches the size* of a file that an uninspectable caller has opened for writing. Other clients then announce each
  extending write before it returns. The leader tells them in the reply to an open, or with an invalidation. Under the exclusive
  lease the mount registers only at the recall, so an unshared file costs nothing.
- Each size since the last request under the inode lock counts as the offset of an append. An invalidation waits for such a
  request, or for a call barrier, so a later plain write at a former size is not refused.
- A request that continues a locked block below the file's size is exempt. Without that, a `callers` test got a count inside a block
  in 2 of 3 runs. By the code, a delayed attribute reply had lowered the mount's bound of the kernel's size.
- An io_uring caller that the mount may trace shows its flags in its submission queue. Its append queries the size first.

| Rejected | Reason |
|---|---|
| Refuse each write at the kernel's size if the file is larger | The first write of the rank at offset 0 would fail |
| Keep the kernel's size above the real one, as a marker of appends | `SEEK_END`, `sendfile` and the rollback of a failed write use it |
| Wait for the confirmation without a limit | It can wait for a dirty page behind the other mount's write, which waits in the same way |

**What remains.** Two mounts that write at the end of the file at the same time send the same requests for `pwrite` and for
`RWF_APPEND`. The first must leave one record and the second two, so no reply is right for both, and one call gets `EINTR`.
`check_blocks_never_mix` accepts that, only for callers that the mount may not trace. [A later fix](rwf-append-after-faults.md) covers faults.

**Test.** `tests/regressions/io_uring/test_rwf_append_at_stale_size.py`.

**Cost.** While a size is watched, each extending write of another client waits for the metadata leader and the watching mounts,
also under a range lease. If those are unavailable, it takes 10 s. Nine ranks on three such mounts wrote 900 strided records of 64 KiB
to a new file in 3.7 to 4.6 s, and in 0.4 to 2.7 s before (five runs each, debug builds, a load average of about 200 on 32 cores).
