# An `O_DIRECT` read into a shared mapping is lost: no fix found

**Found by** a model tester; [the first fix](kernel-pages.md#bytes-that-read-put-into-a-shared-mapping-were-lost) covers only reads that the mount can inspect.

**Symptom.** A read of another file system pins the pages of a mapping. The mount drops them meanwhile, and the bytes land in pages that belong to no file.
In 8 s each, 1 of 485 reads was lost beside another mount's saves, and none of 843 beside its opens for reading.

**Cause.** `FUSE_NOTIFY_INVAL_INODE` removes a page whether it is pinned or not.

| Attempt | Result |
|---|---|
| Drop only the changed ranges | Not built. Pages are dropped when their lease is recalled, which precedes the other mount's write, and a lease covers the file. Leases of ranges would still lose a read into a page that the other mount only reads |
| Drop with `POSIX_FADV_DONTNEED`, which skips pages that are in use | Tried on a mount, from outside: it dropped 0 of 4 clean pages, because it also skips mapped ones |
| Reclaim with `MADV_PAGEOUT` first | Tried likewise. With one mapping it dropped 4 of 4 pages, and none while a pipe held them, as needed. With two mappings it dropped none |

The last one is exact when it succeeds, but the mount cannot tell a page that remains because it is pinned from one that has two mappings or
was stored to again. A recall would have to wait for a timeout in those ordinary cases, and then drop the pages anyway. It would also need
the addresses of all mappings, which FUSE does not report, and `CAP_SYS_NICE`.

**Test.** `test_direct_read_of_other_file_system_into_mapping_is_lost` is an expected failure.
