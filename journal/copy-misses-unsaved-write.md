# `copy_file_range` copied bytes that another mount had overwritten

An independent model tester found it after the copy had [moved into the kernel](copy-file-range.md). The kernel copies from
its page cache, which keeps the pages of a shared file for 50 ms unless a save drops them.

The mount had answered `ENOSYS`, after which the kernel sends no further requests. It now drops the source's pages, and
answers `EOPNOTSUPP`, which applies to one call. `copy_misses_unsaved_write` shows it.

Each call costs one more FUSE request, and reads a shared source again. `sendfile` and `splice` send no request for a
cached page, so they still follow only saved writes at once.

## An attempt for `sendfile` and mappings

A mount that had read pages held a lock like the size watch, and each unbuffered write of another client then waited for an announcement, as a save does.
`sendfile` then saw unsaved writes and sizes, and a mapped store of the cached value replaced them, in one run of each case.

It was not kept. `sendfile_returns_no_zeros_of_a_growing_file_beside_lookups_of_its_name` had not ended when its run was stopped after 150 s,
on an overloaded machine; I did not find out whether it was slow or hung. By design, a paused reader also blocked plain writes until its eviction.

It did not help a mount that had read no page: the kernel ends a copy at its own size without a request (`copy_reaches_the_end_of_a_returned_write`).
Only a size watch by every reader would.
