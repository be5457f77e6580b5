# A mount enforced a file's former owner and mode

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
([capabilities-ignored.md](capabilities-ignored.md)).

**Tests.** The regression cases `chmod_ignored_beside_writer` and `former_owner_changes_mode`, and `stale_permissions` in
`mount_semantics`.

**Cost.** One query for each use of an extended attribute, unless a lease covers it. An open by another
user than the owner reads `/proc` if the result depends on the group. Not measured.
