# The mount refused callers whose capabilities it could not read

**Found by** an independent tester of the fix in [stale-permissions.md](stale-permissions.md).

**Symptoms.** A user of a rootless container got `EACCES` for its own file below overlayfs. A mount in another PID namespace
ignored the capabilities of every user but 0.

**Cause.** The mount repeated the kernel's checks with the credentials in `/proc`. Those are missing outside its PID namespace,
and overlayfs acts with the credentials of its mounter.

**Fix.** `fuse/src/kernel_permissions.rs` records the owner and mode that the kernel has received for each inode. If all
replies agree, apart from this mount's own `chmod` and `chown`, and equal the current ones, the kernel's result stands.

A remote change of the mode, the root directory and setgid directories needed [a second fix](capabilities-after-remote-chmod.md).

**Tests.** The regression cases `overlay_refuses_owner`, `capability_ignored_outside_pid_namespace` and
`former_owner_outside_pid_namespace`.

**Cost.** One table entry for each inode in the kernel's cache, and one lock for each reply with attributes. Not measured.
