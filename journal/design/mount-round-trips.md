# Round trips per system call

## Problem

The kernel caches no names, because a cached directory that another mount has renamed would send new files into the
old one. The first mount cached no attributes either. On a quiet 32-core machine it extracted 71 files per second from
an archive; the best peer did 236. Each file made 14 metadata requests, 13 of them one after another.

## What each change gained

`tar -x` of 300 files of 4 KiB, two directories deep, as root, on tmpfs. The figures are requests per file, from the
metadata service's `request_duration` counters; one run each.

| Version | Lookups | Attribute queries | Mutations | Sum |
|---|---|---|---|---|
| First version | 3.1 | 5.1 | 6.1 | 14.3 |
| Attributes from a lookup are reused within its system call | 3.1 | 2.0 | 6.1 | 11.2 |
| The first lookup resolves the whole path | 1.1 | 2.0 | 6.1 | 9.1 |
| `chmod`, `chown` and `utimensat` are sent with the commit | 1.1 | 1.8 | 3.1 | 5.9 |
| Attributes from a create are reused within its system call | 1.1 | 0.9 | 3.1 | 5.0 |

The machine's load average was 108 to 152, so the rates of these runs (16 to 46 files per second) mean nothing. The
remaining attribute query is the permission check of the mount's root, which happens at most once per 10 ms. One of the
three mutations, the release of the handle, runs in the background.

## Options

| Option | Outcome |
|---|---|
| Let the kernel cache directory names for a second | Rejected: `mv output output.old; mkdir output` on one node would silently misplace another node's files |
| Directory leases with recall | Not built at first, because a paused client would block renames. See [directory-leases.md](directory-leases.md) |
| Let the kernel keep a regular file's attributes for 10 ms after a lookup | Built, and removed before it was committed. Of two concurrent lookups the kernel keeps the reply that it processes first, so `stat` could miss a returned write. Directories and links do use it |
| Answer the negative lookup of an `O_CREAT` without asking | Rejected: the mount cannot tell the last component from one inside a symbolic link's target |
| Read the path from the caller's memory, and look up the rest at once | Chosen. The result is read after the call started, so nothing is stale. It costs two system calls per lookup |
| Send attribute changes asynchronously | Rejected: they would be invisible after their call returned |
| Defer them under the exclusive lease | Chosen. `stat` already asks the holder. Another client's change is refused until it has recalled the lease, which avoids a timestamp per field |

## Creates outside the directory lock

The kernel holds the parent's lock across three requests: `GETATTR` of the directory, `LOOKUP` and `CREATE`. Two of them
waited for the service, so four mounts made 1,123 creates per second, however many processes they had.

| Option | Outcome |
|---|---|
| Directory leases, with creates that return before their commit | Not built. Four mounts in one directory cannot all hold one, and `O_EXCL` across mounts needs the service |
| Leases on parts of a directory's hash space | Not built. Names are hashed, so every mount needs every part |
| Refuse `CREATE`, so that the kernel sends `MKNOD` and then `OPEN` outside the lock | Not built. It costs a further request per create, and two commits for a caller that cannot be inspected |
| Answer `CREATE` with a reserved inode ID, and hold the `GETATTR` that follows | Chosen. That request comes outside the lock and before `open` returns, and its error fails the call |
| Look the name up in the directory's `GETATTR` that precedes the lock | Chosen. Longer paths already had their prefetch |
| Answer the lookup of an `O_EXCL` create without asking | Rejected again: a false `ENOENT` drops the kernel's entry of an existing file, and turns `EEXIST` into `EACCES` in a read-only directory |

The protocol does not promise the `GETATTR`, so a mount defers nothing until it has seen its kernel send one. A lost race
without `O_EXCL` is reported as `ESTALE`, and the kernel's repetition opens the winner's file.

Quiet 32-core virtual machine, tmpfs, 4 mounts and 16 processes, three alternating runs of one build with each change
switched off by itself. [raft.md](raft.md#latency-of-a-commit) has the service's changes.

| Version | Creates per second | Untar, files per second |
|---|---|---|
| Both changes | 4,882, 5,007, 4,954 | 174, 191, 173 |
| Without the deferred commit | 2,403, 2,092, 2,477 | 194, 160, 208 |
| Without the early lookup | 3,206, 3,022, 3,264 | 181, 173, 197 |
| Without both, and without the service's changes that had a switch | 1,226, 1,258, 1,297 | 156, 161, 161 |
| Later build: a lone thread does not defer, and followers receive on their Raft thread | 5,505, 5,789, 5,609 | 231, 244, 233 |
| The same with 64 processes | 8,160, 8,589, 7,918 | |
| The same with 2 FUSE threads instead of 8 | 5,659, 5,553, 5,631 | 244, 238, 242 |

## What remained after that

Three times the best peer would be 17,000 creates per second, or 233 µs under each mount's lock. With 16 processes a
create is a chain of six FUSE requests, a query and a commit, about 2.9 ms. More processes reach 8,200 per second, and
11,300 when every worker thread polls instead of sleeping (one run). That last case still has three local FUSE requests
and the handover of the lock in 355 µs, so the target needs fewer requests under the lock, which is up to the kernel.

A file of the untar takes 4.3 ms. Medians in microseconds, of a loop that makes the same calls:

| Call | Work | Default | `busy_poll` | One polling thread in every process (one run) |
|---|---|---|---|---|
| `open` | 3 lookups with one query, the commit, `GETATTR` | 1,850 to 2,120 | 1,280 to 1,510 | 906 |
| `write`, `utimensat`, `fchown`, `fchmod` | Local | 215 to 250 | 210 to 260 | 147 |
| `close` | Three synced copies, then the commit of the size | 1,700 to 1,920 | 1,290 to 1,530 | 686 |
| Untar, files per second | | 231 to 244 | 275 to 309 | 520 |

No timer is on this path. A trace of context switches shows threads that each run for 10 to 300 µs and wake the next one.
The last column would pass the best peer's 402, but only by occupying a core in each mount and storage server, so it was
not kept. Without polling, one thread per process gave 288, and lowered the creates to 4,529. The remaining step is a
directory lease, under which the create would share the commit of the close; by this table it would reach about 380.

## One round trip, and no sleeping thread

"The target needs fewer requests under the lock" was wrong. A null FUSE server with the same six requests per create
gave the limits, for 4 mounts and 16 processes on a quiet 32-core virtual machine with Linux 6.18 (three runs):

| Null server | Creates per second |
|---|---|
| 8 sleeping threads | 17,957, 18,056, 19,979 |
| The same, reading `/proc/TID/syscall` at four requests | 14,686, 14,752, 17,163 |
| One polling thread | 24,787, 26,448, 26,848 |
| The same, reading `/proc/TID/syscall` | 22,544, 22,897, 24,577 |

So 17,000 needs polling, hardly any inspection under the lock, and a commit without a query before it.

### The lookups

| Option | Outcome |
|---|---|
| Commit the create at the first request of the call, from its arguments | Not built. It would create files that the kernel then refuses |
| Ask only the leader, without confirming it | Not built. It halves the query and keeps two wake-ups |
| Answer all lookups from the thread's previous create, and check the directories in the commit | Built in "Predict the lookups of consecutive exclusive creates", and removed; see below |
| Answer only the lookup of a single name with `ENOENT`, which the commit checks anyway | Chosen |

That meets the two objections above. The kernel has just permitted the same thread and user a create in that directory. A
Bloom filter of the names that the kernel was given keeps a false `ENOENT` from detaching an entry; an exact table would
need each rename's inode. Without `O_EXCL` the query stays: should the kernel refuse the create after all, an existing file
must still open, whereas with `O_EXCL` only the error differs.

Predicting directories rested on two wrong guesses: that `CREATE` follows, and that `ESTALE` from a lookup restarts the
call. Within ten minutes, a review and a check of the promises found:

| Case | Wrong answer |
|---|---|
| A refused create, `chmod`, and two creates. The path kept the first mode | `EACCES` |
| The same mount has replaced the directory, and a descriptor keeps the dead inode in the kernel | `ENOENT` |
| The last name is `.`, `..` or too long, or the thread's group has changed, so no `CREATE` follows | For 1 s, `stat` on that thread found a directory that another mount had renamed |
| The path was recorded during an exchange. The kernel ignores `ESTALE` from a revalidation, and asks again | **The file was created in the old directory**, in 13 of 10,983 calls |

Each had a fix, and each fix added a state that depended on the order of the kernel's requests. The design made creates two
directories down as fast as those in the root (17,449 against 16,898 per second, and 13,212 with the query; one run). That is
not worth a misplaced file. The tables below were measured with it, in the root, where the two designs differ only in
the inspections and in one query per 10 ms.

### The threads

One build with switches, on that machine, in creates per second. The host was quiet in the first run of each row and busy in
the third. The first row already has the service's [polling](commit-latency.md).

| Version | 16 processes | Commit in the first run, µs |
|---|---|---|
| None of the changes below | 6,077, 6,426, 4,196 | 875 |
| Predicted lookups | 8,306, 8,149, 4,141 | 853 |
| That, with requests that start on the FUSE thread and continue on one read thread | 8,902, 7,577, 5,951 | 795 |
| That, and the read thread polls | 9,458, 6,767, 6,911 | 547 |
| The same without predicted lookups | 7,039, 5,455, 5,277 | 737 |
| All, and one FUSE thread polls | 8,526, 7,002, 7,130 | 643 |
| The same without yielding the core | 6,786, 4,617, 6,275 | 819 |
| All, and two FUSE threads poll (chosen) | 11,156, 9,421, 7,974 | 552 |

Smaller steps, each added to the previous one, on 16 cores of a busy machine with Linux 7.3 (two runs):

| Step | Creates per second |
|---|---|
| The fourth row above | 9,231, 7,853 |
| A task that wakes itself at its first poll runs again at once; `FuturesUnordered` had cost three wake-ups of workers per create | 8,824, 8,322 |
| Each commit renews the prediction, instead of a query every 10 ms | 9,267, 9,457 |
| No inspection of the caller during a prediction | 9,939, 9,750 |
| The kernel keeps the directory's attributes for 5 ms. Not kept: `fstat` could miss the caller's own create | 10,357, 10,224 |

With those steps, on all 32 idle cores of that machine; lowest, median and highest of eight alternating runs of 1 s:

| Version | Creates per second |
|---|---|
| Before this section, with the earlier service | 4,871, 6,193, 6,909 |
| No FUSE thread polls | 7,890, 11,741, 12,699 |
| The same with 2 FUSE threads instead of 8 | 9,449, 12,471, 13,233 |
| One polls | 16,373, 19,233, 20,861 |
| Two poll | 15,685, 19,026, 20,531 |
| Three poll | 11,962, 17,527, 18,318 |

My first trial of polling showed no gain at all, because a slow commit hid it. On 2, 4 and 8 cores for the whole cluster it
gains nothing or loses: 3,757, 5,482 and 6,318 against 4,485, 6,129 and 7,842 (medians of three). FUSE threads therefore
poll only on a machine with 8 cores or more, and pause when a yield shows that another thread needs the core. When the host
took several cores' worth of time from the virtual machine, all versions fell to between 2,000 and 6,000, and MooseFS
kept 4,500 to 5,400: a chain of many threads suffers from each stolen core.

### The result

The final design on that machine with Linux 7.3, in three alternating runs of the `metadata` scenario. The first run of the
first row overlapped other work. [performance.md](../../docs/users/performance.md) has the machine with Linux 6.18.

| Version | Creates in the root | Two directories down | The same without `O_EXCL` | Untar |
|---|---|---|---|---|
| Final | 10,748, 17,891, 14,820 | 8,592, 16,229, 13,496 | 7,885, 16,273, 13,102 | 200, 265, 219 |
| Before | 7,026, 6,477, 5,086 | 6,703, 6,520, 3,922 | 6,802, 6,764, 4,570 | 162, 171, 177 |
| MooseFS | 5,098, 5,805, 4,743 | 5,043, 6,203, 5,311 | 5,880, 5,371, 4,910 | 239, 323, 253 |
| Null FUSE with sleeping threads | 20,795, 21,996, 21,715 | | | |

Once a query was as fast as it is now, the prediction was worth only about a tenth.

## Deleted inodes that the kernel still uses

An open FIFO failed with `ESTALE` after its `unlink`, and so did concurrent removals of one tree. Handles for these types
would cost a commit per `opendir`, and the kernel opens a FIFO without a request. The mount instead keeps the last attributes
of each such inode until `FORGET`. Regular files are left out, because they are the many and have handles.

An `O_CREAT` that loses its race in the kernel's one repetition cannot use `ESTALE` again, and the kernel checks no permission
after a create. The mount then checks the existing file's mode itself. For a symbolic link no reply exists.

## `ESTALE` for a name that always exists

Another mount can delete a file between this mount's `LOOKUP` and `OPEN`. The kernel repeats the call once, so a name that
three writers kept replacing failed 220 of 1,300 opens. Keeping deleted inodes for a grace period would have slowed every
deletion, and would still fail for a slow caller. The repetition's lookup now opens the file by name and keeps the handle
for its `OPEN`. Pinning only at the first lookup of the repetition was not enough: the kernel first revalidates the old
entry, and then looks the name up again.

## Wrong guesses

I expected no attribute query after a create. The kernel checks permissions once more before the open returns, and the
counters showed it.

A test of racing creates found `(deleted)` after the path in `/proc/self/fd`, and I blamed an outdated prefetch. The fix for
that changed nothing, and was removed. The likely cause is in the kernel, which drops a negative entry that another thread
revalidates during its create. The descriptor works.
