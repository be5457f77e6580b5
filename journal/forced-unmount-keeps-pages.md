# Mappings returned old bytes after `umount -f`

**Found by** an independent model tester.

**Symptom.** After `umount -f` of a busy mount, a mapping and `sendfile` kept returning bytes from before another mount's save.

**Cause.** The command aborts the connection, which then accepts no notification. The mount ended its session with the pages cached.

**Fix.** The kernel drops the pages of a file with direct I/O at each `mmap`, without a request. Before it ends its session, the mount duplicates
the processes' descriptors of its files with `pidfd_getfd`, and maps each once. It also applies `MADV_PAGEOUT` to their mappings.
The first version failed 2 of 20 runs: between the abort and that step, the mount confirmed a save whose notification had failed. Such a confirmation now waits.

**Tests.** `ended_mount_serves_no_old_pages` and `forced_unmount_drops_pages_without_a_descriptor`.

**Cost.** One search of `/proc` after such an abort. Programs that run from the mount then get `SIGBUS`, as after `SIGTERM`.

**Still open.** The mount cannot reach a process that it may not trace. Without any descriptor, the kernel keeps a page that is dirty or has several
mappings; the second test has that as an expected failure. A descriptor of the mount's own would cover both. It was not built, because it would keep
the mount busy, and its close at the mount's exit would wait for the mount.
