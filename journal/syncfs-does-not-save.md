# `syncfs` returns without saving (open)

**Found by** a model tester; it is a documented limit.

**Symptom.** `syncfs` returns 0, the mount is killed, and another mount reads the old data.

**Cause.** The kernel sends `FUSE_SYNCFS` only to virtiofs, to `fuseblk` mounts, and from protocol 7.47 on request. The mount
requests it, and then saves all files. Linux 7.3 has protocol 7.46.

| Tried with a test server on 7.3.0-fc-v793 | Result |
|---|---|
| Keep a dirty page in a hidden file, and save all files before answering its write | `syncfs` started the write, and returned after 0.3 ms without its reply |
| Mount as `fuseblk` on a loop device | The request arrives, and `syncfs` waits for it. It needs root and a loop device for each mount, which containers lack, and changes the file system type and the device number |
| The same on 7.3.0-fc-v892, and `SIGKILL` of the server as the last process of its mount namespace | The process never ends. It waits uninterruptibly in `fuse_conn_destroy` for its own reply to `FUSE_DESTROY`, and so does the next mount of the device, until root aborts the connection. A plain FUSE server ends at once |

`fuseblk` would thus replace this bug with a hang of the kernel whenever a container is killed. No other use of dirty pages or
inodes can help: the kernel marks FUSE with `SB_I_NO_DATA_INTEGRITY`, so a sync starts its writeback and does not wait.

Without a request, only saving each write before it returns would help, which is what `O_SYNC` does.

**Test.** `tests/regressions/client/test_syncfs_does_not_save.py`, an expected failure.
