# Telling an uninspected `ftruncate` from the kernel's rollback

## Problem

After a failed asynchronous write, `fuse_direct_IO` calls `fuse_do_truncate`, which sends a `SETATTR` with the kernel's own size. It
equals the request of `ftruncate` in every field. The mount had [three rules](write-calls.md#telling-ftruncate-from-a-rollback) for it:

- A size of at least the file's was applied like `fallocate`. The size query and the allocation were two steps, so an append between them
  was neither cut nor placed after the new end. Since `fallocate` reserves space, a sparse growth also reserved all of its range.
- A request without a preceding query of `security.capability` got `EOPNOTSUPP`. The kernel omits that query after `fallocate` (`S_NOSEC`),
  and a failed write on another thread discarded the count of queries.
- A lower size was applied only below every size that the kernel had had.

## Design

The kernel reads the size of a rollback under the inode lock. The state machine therefore keeps the *set* of sizes that the kernel can
have had since the last request under that lock (`size_history.rs`). The model kernel checks the set at each `fsync`.

| Request | Result |
|---|---|
| Its size is not in the set, and is not the kernel's current one | An ordinary truncation, with the ordering of an inspected one |
| Otherwise, if the file has that size | It takes effect at the size query, and sets only the time. That is right for both senders |
| Otherwise | `EINTR`. The kernel ignores it, and an application's repetition finds a corrected size |

The last row cannot be removed: both senders give the same request, one must change the size, and the other must not.

## Options

| Option | Result |
|---|---|
| The mount's bounds of the kernel's size | Failed earlier. The append raises the kernel's size from S to S + 100, so the bounds include S + 50. The set does not |
| Only a query of the kernel's size | Failed earlier. The size can rise after the kernel has read it. It stays as a second check |
| Report a length for `security.capability`, so that a `REMOVEXATTR` marks each truncation under the inode lock | Not built. An application's `getxattr` would get that wrong length too |
| Let a request with the size from its query of `security.capability` succeed without a change | Not built. Under `S_NOSEC`, that query can be older than the call, and a truncation would be lost |
