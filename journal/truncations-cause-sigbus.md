# Truncations on two mounts caused `SIGBUS` below every size

An independent model tester found it. `truncations_on_two_mounts_cause_sigbus` shows it.

## Cause

After its reply, a local truncation waits for each locked page, and the kernel adopts no size until it returns. If another
mount had shrunk the file further, the read of the last page waited for a lower size. It failed after 1,000 attempts.

## Fix

The read detects that the truncating thread waits for a page, and returns its data without lowering the size. The other mount's
truncation has not returned by then, and the local one drops the page. A read with a whole page beyond the end fails at once
instead, after which the kernel reads only the page that it needs.

The reply to a truncation also includes each lower size that the mount has confirmed during it.

## What remains

`sendfile` can get `EIO` for a page that the other mount is removing (`sendfile_fails_for_removed_page`, an expected failure). A short reply
would give it zeros instead, because the kernel adopts no size then. If the mount cannot inspect the truncating thread,
the read fails as before.
So it does beside a local `fallocate` (`fallocate_beside_truncation`, an expected failure).
