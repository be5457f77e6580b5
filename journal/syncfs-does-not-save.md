# `syncfs` returns without saving (open)

**Found by** a model tester; it is a documented limit.

**Symptom.** `syncfs` returns 0, the mount is killed, and another mount reads the old data.

**Cause.** The kernel sends `FUSE_SYNCFS` only to virtiofs, to `fuseblk` mounts, and from protocol 7.47 on request. The mount
requests it, and then saves all files. Linux 7.3 has protocol 7.46.

| Tried with a test server on 7.3.0-fc-v793 | Result |
|---|---|
| Keep a dirty page in a hidden file, and save all files before answering its write | `syncfs` started the write, and returned after 0.3 ms without its reply |
| Mount as `fuseblk` on a loop device | The request arrives, and `syncfs` waits for it. Not adopted: it needs root and a loop device for each mount, which containers lack, changes the file system type and the device number, and makes every `sync` on the machine wait for an unavailable cluster |

Without a request, only saving each write before it returns would help, which is what `O_SYNC` does.

**Test.** `tests/regressions/client/test_syncfs_does_not_save.py`, an expected failure.
