# Writes without the inode lock

## Problem

One mount wrote 47,008-byte records to one file at 267 MiB/s, against a goal of 1,333 MB/s, which is 35 µs per call. `benchmarks/measure_write_floor.c`
is a FUSE server that only copies each request. The table has its µs per call on an idle virtual machine with Linux 6.18, as medians of three runs.

| The server | 1 rank | 4 | 16 | 128 |
|---|---|---|---|---|
| Sleeps, with 8 threads | 75 | 97 | 110 | 198 |
| Polls | 69 | 71 | 84 | 138 |
| Polls with `SCHED_IDLE` | 72 | 78 | 96 | 147 |
| Also moves to the caller's core | 43 | 73 | 90 | 179 |

I had hoped that the last row would spare the wake-ups of idle cores. It helps only a single rank. **No handler of `FUSE_WRITE` can reach the goal there**: the
time goes into waking the caller and the lock's next owner. FUSE over io_uring was disabled, and was not tried.

## Options

| Option | Outcome |
|---|---|
| `FOPEN_PARALLEL_DIRECT_WRITES` | It [deadlocks](../bugs/kernel-pages.md), and omits extending writes |
| A kernel inode for each opener | Not built. It needs no library, but each inode has its own pages and size, and the earlier openers' paths end in `(deleted)` |
| A preloaded library with a ring in shared memory | Not built. It needs a second channel, with its own authentication, and its own handling of `fork` and of killed callers |
| **A preloaded library that sends an `ioctl` on the same descriptor** | Chosen. The kernel takes no lock, and the descriptor proves the permission. The mount copies once, with `process_vm_readv` |

The library is optional because a mount cannot load it into a program. It is 90 lines of C, because `pwrite` is a cancellation point that unwinds through it.

## Keeping the guarantees

The kernel's cache already tolerates writes of other mounts, so a parallel write behaves like one, and the state machine is unchanged.

| The inode lock ensured | Now |
|---|---|
| No pages of a range during its write | The write excludes the lease of the pages, or is declined |
| No write between two parts of a split block | The write takes the range lock of a read |
| The kernel's size of an unshared file is exact, which `RWF_APPEND` and rollbacks use | From the first parallel write on, the file counts as shared for both. That switch is made under the inode lock |
| The kernel's size includes each returned write | The mount raises it before the reply |

The simulator's model kernel has no such write. `test_parallel_writes.py` covers pages, sizes and appends on real mounts, but not split blocks, or a page read
that blocks the raising thread.

## Raising the size

The leading rank raises the size in every call, which took three thread switches, two of them to workers that were encrypting. The FUSE thread now makes that
call itself. These are MiB/s of records with 16 ranks, in three alternating runs on a contended host.

| | 1 mount | 4 mounts |
|---|---|---|
| System calls | 214; 200; 230 | 314; 490; 504 |
| The library, with the raise in a task | 533; 642; 789 | 454; 510; 788 |
| **With the raise on the FUSE thread** | 686; 878; 1,171 | 567; 1,014; 1,397 |

The goal is 1,271 MiB/s, so it is not met. A third of the mount's samples are wake-ups. A ring would remove those of the caller and the FUSE thread.
