# Immutable files through the kernel's cache

## Problem

Each direct read is a request to the mount, so small reads were up to 500 times slower than on a file system that uses the page cache.
The kernel copies cached data page by page, and offers no way to wait for a running read, so a write can tear one. Nobody can write an immutable file.

## Design

A read-only descriptor of an immutable file is opened without `FOPEN_DIRECT_IO`. Its pages and its size are under the same lease and fence as those of a mapping, so
only the tearing needs a new rule. A descriptor cannot change its mode later, so the flag stays until it is closed.

| Question | Option | Result |
|---|---|---|
| Which handles delay `chattr -i`? | Those that were opened while the file was immutable | A mount shares one handle among its descriptors, so the service does not see each open. `chattr` would wait for its own |
| | Those of all other sessions, unless they have tried to clear the flag too | The first attempt; see below |
| | Those that a further commit has *pinned* | Chosen. The service checks the flag in that commit, so no cached attribute can be wrong. It costs one commit per mount, not per descriptor |
| When does a pin end? | With a commit at each last cached close | A fourth commit for each file |
| | With its handle, or by a commit if that is still open 50 ms later | Chosen |
| A pin belongs to | The session's hold on the file | A new open can overtake the close, and would inherit a pin that nobody ends |
| | One handle | Chosen |
| The caller's own descriptors | Wait for them | A program that opens the file and calls `ioctl` would wait for itself |
| | Fail their reads once the file has changed | An error in an ordinary sequence of calls, and pages that a mapping has read would still be served |
| | Drop the pins of its process | Built and removed. Their reads stayed current like loads from a mapping, but could tear, which is a wrong answer |
| | Refuse the call | Chosen, after 3 s for a release that is on its way. `chattr` opens with `O_NONBLOCK`, and gets direct reads |
| `ioctl` holds the inode lock, which `SEEK_END`, and `close` on older kernels, need | The wait ends after 60 s with `ETXTBSY` | The timeout only refuses |
| A read at the end of the file sends a `GETATTR` with its handle, as `SEEK_END` does | Inspect the caller; a pinned file is answered without a query | A process that cannot be inspected gets direct reads |
| Files of up to 64 KiB | Direct reads | One read returns the file, and its open needs no commit |

## The first attempt

The commit "Cache immutable files in the kernel, and open large files without commits" has it, and the next one reverts it. It needed no further commit, but the
mount, the library and the service each kept a part of the rule, and `mount --replace` lost the mount's part.

Its case `test_clearing_waits_for_the_close[same_mount]` failed 14 of 20 runs, because `chattr -i` returned at once. By the code, a descriptor got direct reads whenever
its open had no handle, and the two short opens of the preceding `chattr +i` enabled such opens on that mount. The failure was not reproduced. Now the mode depends only on
the flag, the size and the open's flags, and the same sequence passes 20 of 20 runs.

## Costs

Small reads are 5 to 50 times as fast as before, and one pass in large calls runs at 0.4 times the direct rate ([figures](analysis-reads.md)).

With the first attempt, a restart from slabs on limited disks sent 1.57 instead of 1.2 bytes per byte, and ran at 83 instead of 324 MiB/s, although at a lower priority.
The kernel reads ahead beyond each slab, and hides the stride from the client's own read-ahead. The files of a committed checkpoint therefore keep direct reads.

The page guard starts to drop pages earlier the more a mount has read. By its schedule, a mount that has cached tens of GiB drops them between two renewals.

**Tests.** The scenario `flag_changes_beside_pins` fails without `FlagPin`. `test_cached_reads.py` covers the kernel, the replacement of a mount and its eviction.

## Removed again

The second attempt is in `885f776a`, and `c36fedd6` removes it. It changed encodings and applies of a released version, made `chattr -i` wait for
readers, and slowed one pass over a large file to 0.4 times its rate. Its tests went with it.
