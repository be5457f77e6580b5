# Permissions, links and attributes

A check or a report used an attribute that was outdated or unavailable.

## `st_blocks` was 0 for a file full of data

**Found by** an independent model tester.

**Symptom.** A program saved a file's size, wrote 8 MiB, and its mount died. Afterwards `read` returned the data, `st_blocks`
was 0, and `tar --sparse` archived zeros.

**Cause.** The count of allocated bytes grew only with a commit. The trim after an eviction keeps the writes below the saved size.

**Fix.** From feature version 3, the whole file counts as allocated after the eviction of a writer, and again at its trim or
size recovery, because other writers can have raised the size by then. Earlier versions keep the old rule, so that members of
different releases apply the log alike.

**Test.** `tests/regressions/eviction/test_blocks_after_eviction.py`.

**Cost.** `du` overstates a sparse file whose writer was evicted.

## `st_blocks` omitted unsaved writes under range leases

**Found by** an independent model tester.

**Symptom.** Another mount had filled the hole in the first half of a file. `st_blocks` covered 4 MiB of its 8 MiB until the save.

**Cause.** The service took the higher of the committed count and the end of the uncommitted writes.

**Fix.** It adds them, up to the size. The result is an upper bound, and is not stored.

Another model tester found the same for unbuffered writes, which the first fix had left out.

**Tests.** `blocks_omit_shared_writes` and `blocks_omit_unbuffered_writes` in `tests/regressions/client`.

**Cost.** While a sparse file is shared, `st_blocks` can count its saved writes twice.

**Cost.** Until the save, `st_blocks` counts overwritten bytes twice, up to the size.

## Capabilities were refused after another mount's `chmod`

**Found by** the model developer of [capabilities ignored](#the-mount-refused-callers-whose-capabilities-it-could-not-read); it was a known issue.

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

## The mount refused callers whose capabilities it could not read

**Found by** an independent tester of the fix in [stale permissions](#a-mount-enforced-a-files-former-owner-and-mode).

**Symptoms.** A user of a rootless container got `EACCES` for its own file below overlayfs. A mount in another PID namespace
ignored the capabilities of every user but 0.

**Cause.** The mount repeated the kernel's checks with the credentials in `/proc`. Those are missing outside its PID namespace,
and overlayfs acts with the credentials of its mounter.

**Fix.** `fuse/src/kernel_permissions.rs` records the owner and mode that the kernel has received for each inode. If all
replies agree, apart from this mount's own `chmod` and `chown`, and equal the current ones, the kernel's result stands.

A remote change of the mode, the root directory and setgid directories needed [a second fix](#capabilities-were-refused-after-another-mounts-chmod).

**Tests.** The regression cases `overlay_refuses_owner`, `capability_ignored_outside_pid_namespace` and
`former_owner_outside_pid_namespace`.

**Cost.** One table entry for each inode in the kernel's cache, and one lock for each reply with attributes. Not measured.

## Permission checks of removals and renames

### Problem

The kernel checks the sticky bit on the inode that it has looked up, and FUSE then sends only the name. Two users who
renamed their own files to one new name in a sticky directory, on two mounts, both succeeded in 93 of 100 rounds (ext4:
0). The write permission of a directory that changes its parent had the same race.

### Options

| Option | Result |
|---|---|
| Send the inode that the kernel checked, and fail with `ESTALE` if the entry differs | Not built. The request does not name that inode, and the kernel repeats a call only once, so a contended name would return `ESTALE` |
| Send only the user ID, as for NFS | Not built. It would refuse what the kernel rightly permits: `CAP_FOWNER` of another user, and a move through a supplementary group |
| Send the user ID, with groups and capabilities from `/proc` when they matter | Chosen. 0 of 100 rounds. User 0 reads nothing. Other users read `/proc` for a rename between directories, and after a refusal |

### What went wrong

- The first version refused the new owner's `unlink` after `fchown` of a file with unsaved writes, because the change of
  the owner was deferred to the next commit. A new owner is now committed at once. That should cost `tar` as root one
  more commit for each file of another owner; it was not measured.
- The race test's final `stat` failed once, on the mount that knew the directory's previous name. The kernel moves its
  cached entry only if it gets the rename mutex without waiting, and returns `ESTALE` otherwise: 24 of 60 calls during
  local renames between directories, and 0 of 60 without them. A `rename` of that directory holds the mutex itself, and
  failed every time. The mount now invalidates the former entry before it answers that call's lookup. It does not do so
  for other calls, where the kernel's move keeps working directories and mounts below the entry.

## A caller got the capabilities of another process

**Found by** a review of [page read hangs with foreign proc](kernel-pages.md#a-page-read-hung-if-proc-belonged-to-another-pid-namespace).

**Symptom.** On a mount under `unshare --pid` without `--mount-proc`, a former owner's `fchmod` succeeded after another mount's
`chown`, if a root process of the host had the caller's PID.

**Cause.** FUSE names a caller by its ID in the mount's PID namespace, and the mount used that ID in the host's `/proc`. All other
inspections had the same mistake: system calls, descriptors, mappings, write counters and fatal signals.

**Fix.** `fuse/src/thread_paths.rs` builds every such path. If `/proc` belongs to another namespace, it translates the ID through
a PID descriptor. A thread without a translation is uninspected; before Linux 6.9, that is every thread but a process's first.
Groups and capabilities now count only if the thread has the request's user ID, which only one of their five uses had checked.

**Test.** The regression case `foreign_proc_grants_capabilities`.

**Cost.** About seven system calls for each path, only with a foreign `/proc`. Not measured.

## `SEEK_HOLE` found no holes in a rewritten file

**Found by** an independent model tester.

**Symptom.** After 17 writes of the first 4 MiB of a 64 MiB file, `SEEK_HOLE` returned 64 MiB.

**Cause.** The search was skipped if `allocated_bytes` had reached the size. That figure is an upper bound, which counts every
overwrite.

**Fix.** `SEEK_HOLE` and `SEEK_DATA` always ask the storage servers.

**Test.** The regression case `seek_hole_after_rewrites`.

**Cost.** `SEEK_HOLE` in a file without holes sends one small request for each stripe, up to 65,536, and saves the file's
buffered writes first. Not measured.

## `link` still failed with `ENOENT` on a busy machine

A developer's run of `link_fails_for_existing_file` failed in 1 of 3 runs at a load average of about 150.

A reply [waits for the running removals](kernel-pages.md#the-kernels-size-and-link-count-disagreed-with-the-mount) if its link count is below that of the last reply. A delayed reply from
before a `link` lowered that reference, so a reply during the next `unlink` did not wait.

The reference now falls only through a query that started after the last reply with the higher count. `link_counts.rs` has a unit test.

## The library accepted paths and names that a mount refuses

**Found by** an independent model tester (the paths), and by reading the code (the names).

**Symptoms.** `rename_path("source", "archive/")` replaced the regular file `archive`, and `remove_path("saved/")` deleted a
regular file. `open_path` could not create a file through a symbolic link. A link target with a NUL, and an attribute name that
is empty or has a NUL, were stored, and a mount then showed them cut short. While another client replaced a symbolic link or its target, up
to 8% of the opens through it failed with `ESTALE`.

**Cause.** `split_path` dropped the trailing slash, and a link was followed with `resolve_path`, which needs an existing target.
An inode from one request was used in the next, without a retry.

**Fix.** A trailing slash requires a directory. `open_path` resolves a link's target to a directory and a name, and opens that.
A call repeats when one of its inodes is deleted meanwhile.
Such targets and names fail with `EINVAL`. `rename_path` checks the source's type with a separate lookup, so that check is not
atomic with the rename.

**Tests.** `paths::trailing_slash_requires_a_directory`, `paths::create_follows_a_link_to_a_missing_file`,
`paths::open_succeeds_while_a_link_is_replaced` and
`paths::link_targets_and_attribute_names_that_a_mount_cannot_show_are_refused`.

**Cost.** One lookup for a rename with a trailing slash. Not measured.

## `link` returned `EPERM` while another mount replaced its source

**Found by** an independent model tester.

**Symptom.** A user linked another user's writable file, which another mount kept replacing. 157 of 601 calls failed with `EPERM`.

**Cause.** With `fs.protected_hardlinks`, the kernel reads the source's attributes after its lookup. For a deleted file that gave `ESTALE`, which the kernel reports as `EPERM`.

**Fix.** That request gets the file's last owner and mode. The request for the link then fails with `ESTALE`, and the kernel repeats the call.
The mount cannot recognize the request of an uninspected `link`, which can still get `EPERM`.

**Test.** `link_beside_replacement`, whose uninspected form is an expected failure.

**Cost.** One inspection of the caller for each such failed query.

## `link` returned `ENOENT` for an existing file that was not open

**Found by** an independent model tester.

**Symptom.** Three threads of one mount linked one file and removed their links. About 4% of the `link` calls failed.

**Cause.** The kernel decrements its link count at the reply to a removal, also if it has already adopted the lower count. The mount
ordered such replies only for open files.

**Fix.** It also orders a closed file's reply whose count is below the highest one that the kernel has received. For a file that has had
several links, `GETATTR` no longer takes the shortcuts through the lookup's result or a lease. Ordering only the replies with a
count of 1 left 1% of the calls failing. The mount cannot see when a caller outside its PID namespace has applied a reply, so the race is
only narrower for such callers.

**Test.** The regression case `link_of_closed_file_returns_enoent`. Its uninspected form is an expected failure.

**Cost.** One more query for each `stat` or `open` of a file with several links. Not measured.

## A mount enforced a file's former owner and mode

**Found by** an independent model tester.

**Symptoms.** While a local process wrote to a file, a user could open it after another mount's `chmod 600`, in 29 of 40
attempts. After a `chown` on another mount, the former owner's `fchmod`, `fchown` and `futimens` succeeded.

**Cause.** Only the kernel checked permissions, on its copy of the attributes. It discards a reply that overlaps a write, and it
does not ask at all before a change of attributes.

**Fix.** `fuse/src/access_checks.rs` repeats the checks for every user but 0.

| Call | Checked against |
|---|---|
| `open`, `O_TRUNC`, `truncate` | The attributes in the reply to the open |
| Extended attributes | The current attributes, before the call |
| `chmod`, `chown`, `utimensat` | The owner, by the metadata service together with the change. Before feature version 3, a query precedes the change instead. After a refusal, the mount reads the caller's capabilities |
| A new group, or the setgid bit | The current group, and the caller's groups |

**What remains.** The kernel's check comes first, so its stale copy can still *refuse* a call that the new mode permits, and
`access` can report the former mode. For a caller outside the mount's PID namespace, groups and capabilities are unknown: the
group's bits apply to it, and only user 0 overrides a mode, unless the kernel has checked the current one
([capabilities ignored](#the-mount-refused-callers-whose-capabilities-it-could-not-read)).

**Tests.** The regression cases `chmod_ignored_beside_writer` and `former_owner_changes_mode`, and `stale_permissions` in
`mount_semantics`.

**Cost.** One query for each use of an extended attribute, unless a lease covers it. An open by another
user than the owner reads `/proc` if the result depends on the group. Not measured.
