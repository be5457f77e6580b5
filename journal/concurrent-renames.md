# The kernel drew wrong conclusions from the lookups of a `rename`

**Found by** an independent model tester.

**Symptoms**
- Three mounts renamed `pending/N` to `running/N`. For about 600 of 2,000 files, more than one call succeeded.
- Mount 1 renamed `current` to `previous` while mount 0 renamed `staging` to `current`. Mount 0 then listed `previous` as empty,
  for as long as a file below it was open.

**Cause.** The kernel looks up the source and the target separately. If another mount's rename commits in between, both are
one inode, and the kernel returns success without a request. If it commits afterwards, the kernel marks the directory that it
found at the target as deleted, although that has only moved.

**Fix.** `fuse/src/entry_lookups.rs` keeps the last two lookups of each `rename` and `rmdir`.
- If both return one inode, the mount looks the source up again, and answers `ESTALE` if it is gone. The kernel repeats the call.
- From feature version 3, the request names the directory that the kernel will take for deleted. The service refuses it with
  `StaleInode` if that directory has moved, and the kernel repeats the call.

**What remains.** FUSE does not say why it looks a name up, so both checks need the caller's system call. io_uring and other
callers that the mount cannot inspect have [weaker ones](uninspected-renames.md).

**Tests.** The regression cases `rename_succeeds_twice` and `rename_hides_other_directory`.

**Cost.** Each lookup reads its caller's system call from `/proc`. Not measured.
