# A caller got the capabilities of another process

**Found by** a review of [page-read-hangs-with-foreign-proc.md](page-read-hangs-with-foreign-proc.md).

**Symptom.** On a mount under `unshare --pid` without `--mount-proc`, a former owner's `fchmod` succeeded after another mount's
`chown`, if a root process of the host had the caller's PID.

**Cause.** FUSE names a caller by its ID in the mount's PID namespace, and the mount used that ID in the host's `/proc`. All other
inspections had the same mistake: system calls, descriptors, mappings, write counters and fatal signals.

**Fix.** `fuse/src/thread_paths.rs` builds every such path. If `/proc` belongs to another namespace, it translates the ID through
a PID descriptor. A thread without a translation is uninspected; before Linux 6.9, that is every thread but a process's first.
Groups and capabilities now count only if the thread has the request's user ID, which only one of their five uses had checked.

**Test.** The regression case `foreign_proc_grants_capabilities`.

**Cost.** About seven system calls for each path, only with a foreign `/proc`. Not measured.
