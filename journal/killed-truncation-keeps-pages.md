# A killed truncation left the removed pages in its own kernel

An independent model tester killed a process in an `ftruncate` that waited for a paused server. The truncation took effect, but
a mapping still had the old bytes, and a later store wrote them back into the file. `killed_truncation_keeps_pages` shows it.

The killed caller got `EINTR`, and the kernel drops pages and lowers its size only at a successful reply.

## Fix

The truncation of a file with cached pages is no longer withdrawn. That of any other file holds page reads until it is applied.
My first version held them until the other mounts had confirmed it (`append_waits_for_unrelated_read`).
After a failed or withdrawn truncation, the mount also updates the kernel as it does for another mount's save.

That update alone would race with the next truncation and with the writes of dirty pages.

## Cost

A killed process that truncates a file with cached pages ends only when the cluster and the other mounts have answered.
