# Pages only under a lease

## Problem

Release `5a3ec60` let the kernel cache pages of a file that other mounts were changing, and repaired the consequences: it dropped
pages 50 ms after each read, kept a copy of each writable page to find its stores, locked ranges on the servers for page writes, and wrote all
dirty pages at each lock or unlock. Ten modules did that, each added for one trigger. The README still listed eight ways to lose or misread
data through pages, and writable mappings were up to 250 times slower than in `75473a1`.

All of those have one cause: two mounts can have the same page, or one has a page while another writes its bytes.

## Options

| Option | Result |
|---|---|
| Keep repairing | Each repair had a timeout or a heuristic, and each of those was the next known issue |
| Byte-range page tokens, as in Lustre and GPFS | The kernel writes no dirty page during a truncation, so two mounts with dirty ranges that both truncate wait for each other. A store to a cached page sends no request, so writable descriptors could not even share clean pages |
| Return the lease before the invalidation has ended | Stale pages |
| `FUSE_WRITEBACK_CACHE` | It applies to the whole mount, and makes the kernel ignore the mount's sizes |
| A whole-file lease that moves on demand | Chosen |

A prototype in C, with two mounts and no cluster, ran 321,426 recalls without a loss or a hang. Without each of its rules it failed:

| Rule left out | Result in the prototype | `Safeguard` |
|---|---|---|
| Invalidations omit held reads | Deadlock at the first recall | `HeldReadExclusion` |
| A truncation is answered during a recall | Deadlock after 14 recalls | `TruncationDuringRecall` |
| Pages are dropped before a direct write | 1,111 of 22,659 writes lost | `DropBeforeChange` |
| Attribute replies keep the kernel's size | 16 of 2,826 stores beyond a former end lost | `UnchangedKernelSize` |
| The size waits for the stamp | A size undone, and then a hang | `ReplyStamp` |
| The null read, on Linux 6.12 | 23,915 of 422,493 increments lost | `NullRead` |

## Where the product differs from the prototype

**A change of an inode without pages takes no lease for the kernel's sake.** The prototype took `Exclusive` for each truncation, and a
lease for each lowering of the kernel's size. That fails in three ways. An `ftruncate` by every rank of a shared checkpoint would be 200
handovers in sequence. A `SEEK_END` after a truncation would suspend all writers. And before `upgrade finish` there are no demands, so both
calls would wait for the other mounts to close the file. A truncation's announcement could also no longer lower the size, which an
uninspected `RWF_APPEND` needs. Without pages, only the size can be wrong, and the stamp protects that.

The price is one state: the kernel has adopted a size and waits for a locked page, whose read waits for a lease, while the holder of that lease
has extended the file and waits for this mount's confirmation. Raising the size would let the kernel clear the tail of a page that has data.
Waiting would deadlock. Failing the read gives `SIGBUS`. Lowering to a page boundary first, to avoid the partial page, makes the size briefly too
low for everyone. So the mount sends such a reply only with the lease or without held reads, which leaves the microseconds between the reply and
the kernel's pass over its pages. In that case it confirms the save without the size, serves the read cut at the kernel's size, and then drops the
page.

**The mount keeps bounds of the kernel's size, and has no standing descriptor.** The prototype read the size through a descriptor that it
kept open. In the product that would make `umount` fail with `EBUSY`, and an unprivileged mount gets one only through a path or a caller. Because no reply
to an application changes the size of an open file, the bounds are almost always exact. A later request of the same thread, its exit, or any
request under the inode lock proves that a reply was applied, so `write`, `ftruncate` and `fstat` in one thread cause no call at all.

**The inode lock does not replace the stamp,** although it would be simpler. A direct write holds that lock while it waits for a locked page, whose
read would wait for the barrier.

**A closed file's replies may change its size.** Otherwise each `stat` of a file that another mount has rewritten would need the mount's own `statx`, and
the kernel would check permissions against the old mode until then.

**A size is raised only as far as a read needs.** With "at least the file's size", a reader of the first page could starve beside a local appender.

**A new lease stays for 2 ms after its first read.** The library's minimum time starts at the grant, and a slow read can use it up. The faulting thread
would then lose its page again before it has run.

**Only the calls that overlap a new held read are abandoned.** The prototype restarted all parts, which is quadratic in the held reads.

**A recall lets the announcement of a truncation finish.** Ending the change before its announcement looked attractive, but the kernel ignores lower
sizes until the reply, so two mounts in `fallocate` would each retry a lowering for the other's confirmation.

**Pages are read while a truncation is announced.** The first version held all reads until the reply, so a paused mount that had the file open blocked
`sendfile` of bytes far below the new end.

**The `GETXATTR` before a truncation does not always wait for a recall.** I took it for a request without locks. The same request precedes `fallocate`,
under the inode lock, which the recall needs after a hole punch. The test with hole punches on two mounts deadlocked in its first runs.

**A change under the pages' lease never demands a lease.** The protection of a split write asked the client library for one. During a recall that
waits for the next grant, and the recall waited for the write. An independent check found the hang; the protection now shares the pages' guard.

## Results

Release builds on an idle machine, medians of three runs of `benchmarks/measure_calls.py`:

| | `5a3ec60` | `c28c17c` |
|---|---|---|
| Random loads from a writable mapping, per second | 5,800 | 3,000,000 |
| Stores under `flock`, per second | 156 | 863 |

The tests `page_leases` port the prototype's workloads, and add hole punches. They passed 60 of 60 runs on Linux 7.3, on an overloaded machine.
They have not run on Linux 6.12, which needs the null read: the emulated machine could not start a cluster in time under that load.

## The size watch stays

FUSE passes `RWF_APPEND` on as a plain write at the kernel's size. If the mount cannot inspect the caller, and the file has grown elsewhere, it cannot tell that
append from an overwrite at the same offset. A lease does not help, because the kernel has chosen the offset before the request. Without the watch, each such append after
another mount's unsaved write would fail with `EINTR` or fill a hole, where it now succeeds at the end of the file.

## A growing `fallocate` also clears pages

The design assumed that only a hole punch touches pages after its reply. A recorded load hung within seconds on Linux 7.3: a
growing `fallocate` waited for the page at the kernel's former size. That page's read was held for a lower size, which the kernel
ignores until the `fallocate` has ended. The model kernel lacks this behaviour, so no seed found it. Counting a growth as a
punch from the former size on was not enough; [the size now rises before the reply](../bugs/growth-clears-pages.md).
