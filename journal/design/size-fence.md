# The size fence

**Problem.** A mount was evicted while it was stopped or cut off. After another mount had saved an append, `sendfile` and asynchronous
reads at or beyond the old end returned 0. `filemap_splice_read`, `generic_copy_file_checks` and `fuse_direct_IO` compare the offset with
`i_size` before any request, and do not test whether the inode is bad or the connection aborted. Only a higher size makes them ask.

The page guard cannot tell an eviction from a pause, or from an outage of the metadata service. Whatever it does must therefore be
undone without a trace when the session is renewed.

| Option | Outcome |
|---|---|
| Raise the size by one page | Not built. A read that starts further on still returns 0 |
| Raise it to 2^62, without the mount's knowledge | The first prototype. After a pause without an eviction, an append left its descriptor at the offset 4,611,686,018,427,387,906 |
| Raise it only for files without a writer | Not built. It leaves `O_RDWR` wrong, and the lowering is needed anyway |
| Raise it for each file that is open for reading, with a handshake | Chosen |

## The handshake

```text
guard                                             mount
locks the table, writes the fenced deadline  -->  reads that field at each event: holds the last page, SEEK_END, sized replies
reads the slots again                        <--  writes a slot before each such reply, and then reads the field again
takes the inode locks of appended files
drops the last pages, raises the sizes
unlocks the table                            -->  after a renewal: reads the size, lowers it, and releases the requests
```

Neither side waits for the other, because the mount can be stopped anywhere. The lock is a POSIX lock, so that it ends if the guard dies.

| What the high size would break | Measure |
|---|---|
| The zeros that pad a cached last page become data | The guard drops that page first, and skips the file while that stalls. A short read that meets a fence is repeated |
| An append takes its offset from the size, and no reply corrects it | The guard finds a descriptor in `/proc`, and calls `removexattr`, which holds the inode lock until the size is lowered. An append that has that offset anyway gets `EINTR` |
| The rollback of a failed asynchronous write truncates to it | That truncation is refused |
| `SEEK_END` returns it | Its reply waits. The guard skips a file while such a reply is being sent, and then waits 100 ms |

A file that is open only for writing, such as a checkpoint or a log, has no slot and no fence. An open for reading costs three writes to a memory
file, and a `SEEK_END` two.

I first kept the fence within the bounds of the kernel's size. Every uninspected write beyond the end then looked like a possible append, so the
bounds omit it.

## Finding the appender's descriptor

The first version searched all processes, newest first, and gave up after 0.5 s. `test_calls_during_a_fence_...` then failed 4 of 100 runs at
load 600. Its appender is older than the cluster's nodes, so the search read all of their descriptors first, and the fence was raised before the
barrier had started. The append got `EINTR`. Newer processes with 400,000 descriptors cause the same on an idle machine.

| Option | Outcome |
|---|---|
| A longer or earlier search | Not built. Its cost still grows with the machine's processes, and the fence must not be late |
| `open_by_handle_at` | It needs an open directory of the mount, which a stopped mount cannot grant. One that is kept open makes `umount` fail |
| The slot names the last thread that has opened or appended | Chosen. The guard reads one directory, and searches all others only if that thread has ended |

For that directory, the timeout counts only the time in which the searching thread sleeps. The guard also waits until `/proc` shows the
barrier inside `removexattr`, instead of assuming that after 100 ms. On one core with 30 busy processes, the case failed 3 of 12 runs before, and none of 12 after.

## What remains

A dirty page stays readable while its invalidation waits for the write: `sendfile` takes no page lock. Such a last page cannot be fenced either,
because its padding would become data in every pause. A mount that is stopped between its last check and the reply to a last page or a
`SEEK_END` has the same effect.

**Tests.** `test_stopped_mount_keeps_old_size`, `test_size_fence.py`, and the scenario `size_fences_on_model_kernels`.

One of 1,050 seeds of that scenario failed (591), without a fence nearby: a store that raced with a truncation landed in the padding of the last page.
A `stat` during the next growing `ftruncate` raised the size first, so the kernel kept that page. mmap(2) documents such bytes under BUGS for local file systems too.
