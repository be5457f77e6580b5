# `copy_file_range` copied bytes that another mount had overwritten

An independent model tester found it after the copy had [moved into the kernel](copy-file-range.md). The kernel copies from
its page cache, which keeps the pages of a shared file for 50 ms unless a save drops them.

The mount had answered `ENOSYS`, after which the kernel sends no further requests. It now drops the source's pages, and
answers `EOPNOTSUPP`, which applies to one call. `copy_misses_unsaved_write` shows it.

Each call costs one more FUSE request, and reads a shared source again. `sendfile` and `splice` send no request for a
cached page, so they still follow only saved writes at once.
