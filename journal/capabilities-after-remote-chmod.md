# Capabilities were refused after another mount's `chmod`

**Found by** the model developer of [capabilities-ignored.md](capabilities-ignored.md); it was a known issue.

**Symptom.** A user with a capability that the mount could not read got `EACCES` or `EPERM` after a remote change of the mode, and
always on the root directory.

**Cause.** Once two replies had differed, the mount could not tell which one the kernel had kept, and did not accept its checks.

**Options.** A check of the kernel's copy at the refusal, followed by `ESTALE`, would let a user in: another thread's open, which
the kernel has checked against the old mode, can arrive after that check, and all such threads have the ID 0.

**Fix.** Before the mount answers a user's `GETATTR` with new permissions, it calls `statx` on the inode until the kernel has them.
No check of a mode then uses older ones. If that fails once, the kernel's checks of that inode are not accepted again.
The owner is tracked apart from the mode, and a deferred create reports the group of a setgid directory.

**What remains.** Each of these is a refusal.

- The kernel checks the owner for `chmod`, `chown` and `utimensat` without a request. After a remote `chown`, the mount needs
  the caller's capabilities for them.
- For the same reason, the kernel refuses the new owner's `fchmod` until something refreshes its copy. Only a `chown` that waits for
  every mount that has the file open could prevent that, and directories have no handles that name those mounts.
- The kernel discards each reply that overlaps a local write, so the adoption can fail beside a busy writer. It also needs root.

**Tests.** `chmod_beside_uninspected_opens`, and `test_capability_ignored_after_remote_chmod.py`. The last case of that file
and `old_mode_refuses_call` are expected failures.

**Cost.** Up to 8 queries at the first use of a cached inode after a remote change of its permissions. Not measured.
