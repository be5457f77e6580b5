# Read path

## Problem

The baseline's Zipf reads ran at 5,030 MiB/s, against about 8,400 for the peers, which serve hot fields from the page cache.
The mount uses direct I/O for coherence, so each read crosses FUSE, and its own cache held only 256 MiB of the 4 GiB.

## Changes

1. The kernel splits a 4 MiB `read` into 1 MiB requests, which looked like a stream, so a scattered field prefetched up to
   its own length again. The mount now reads the call's length from `/proc`, and prefetches exactly the rest of the call, in
   1 MiB requests that the group's members serve in parallel.
2. A mount's default cache is 1/32 of the memory, up to 4 GiB.
3. A server computed each block's CRC twice, to verify it and for the reply. The reply now reuses the stored one.

I measured them only together, and with the store's inline reads of cached data. On the quiet machine, Zipf reads went from
5,030 MiB/s and a p99 of 15.0 ms (one run) to 8,425 and 7.5 ms. The restart read on tmpfs did not change (6,223 to 6,282),
although I had expected the third change to gain 3%. On a loaded machine whose host unmaps free memory, the larger cache
first made things worse: half of the profile was the first touch of new huge pages.

## What limits reads now

| Workload | Profile | Option, not built |
|---|---|---|
| Restart read, 4.5 CPU s/GiB at the baseline | Four copies (tmpfs, two for TCP, FUSE) take 23% of all samples, checksums 8%, the benchmark's comparison 5%; 22% is idle. On the loaded machine, the activation of tmpfs pages takes 17% | Replies by reference, which need an acknowledgement from the client before a buffer is reused |
| Zipf reads | A cache hit still crosses FUSE; a null FUSE read costs 1.9 CPU s/GiB | The page cache under a read lease. A descriptor cannot return to direct I/O when a writer arrives, and a paused mount cannot invalidate pages when its lease ends |
| Scattered 4 KiB reads, about 900 µs each | No function of ours above 2%; 35% in context switches and wakeups. A read takes six messages, four of them to confirm the configuration, and 7 to 10 context switches | Omitting the confirmation for a reader that holds a lease. It changes the safety argument, so the protocol model must check it first |

Busy polling did not speed up scattered reads (60 to 70 MiB/s against 60). One worker thread per process gave 74, but lost a
third of the checkpoint rate.
