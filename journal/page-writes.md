# Writes of dirty pages undid other changes

Independent model testers found these bugs. The mount treated the kernel's write of a dirty page like a new write call.

| Test | How it showed | Fix |
|---|---|---|
| `mapped_store_undoes_local_write` | A page that was read just before a `pwrite` and dirtied elsewhere restored the replaced bytes | Page reads and writes take a range lock against direct changes. A page write omits the bytes of a change until the page has been dropped or read again |
| `mapped_store_undoes_hole_punch` | The same for `fallocate` | The same. The lock ends before the announcement, which waits for other mounts' pages |
| `truncation_undone_by_dirty_page` | The invalidation after another mount's truncation wrote a dirty page, which extended the file again | `File::write_within_size` clips the write, and again if a truncation overtakes it |
| `close_hides_lost_mapped_stores` | The kernel reports a failed page write once, even to a `pread`, and `close` then succeeded | The mount records it as a loss of the inode |

The unit test in `page_writes.rs` forces the order that the first two hit only by chance.

Comparing each page with the bytes of its read would also protect other mounts' writes to that page. It needs a copy of
every cached page, and the kernel does not say when it has reclaimed one.

## Cost

Each write call takes one more mutex. A write of pages beyond the saved size of a shared file queries the size, and
`buffer_shared_writes` no longer buffers pages. I did not measure either.
