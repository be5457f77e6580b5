# The cost of one write call

## Problem

The kernel runs one write per file and mount at a time. With 16 ranks and 47,008-byte records, a mount wrote 483 MB/s, against
1,755 MiB/s for a null file system.

## Findings

| Finding | Change |
|---|---|
| The future of a write request had 109,248 bytes, and was copied several times. `memmove` took twice the samples of the kernel's copy of the data. Each `async` layer that takes a future as an argument holds it twice | The layers take a pinned reference, or use a combinator. `cargo clippy -- -W clippy::large_futures` shows the sizes |
| Each request woke another of the eight threads, with cold caches. Switching and waking took 22% of the samples | After 16 consecutive writes of several threads to one file, one thread polls, and the others stand by |

A trial in `journal/design/shared-writes.md` polled after every write, and slowed separate files down. Here any request for another file ends
the polling. It is on by default, because the file's other writers sleep on its lock, and so leave their cores idle. A single writer
needs `--busy-poll`.

FUSE over io_uring was not tried, because it was disabled on the test machine.

## Measurements

`benchmarks/measure_shapes.py --mounts 1 --case '--pattern interleaved --size 24MiB'`, in MiB/s. **The machine had a load of 100 to 250**,
so each woken rank waited for a core, and the polling often paused. The figures show a direction, not a rate.

| Change | 16 ranks: without; with | 1 rank: without; with |
|---|---|---|
| Polling alone | 219 and 194; 249 and 224 | |
| Polling and smaller futures | 186 and 161; 258 and 251 | 968 and 687; 996 and 1,102 (no polling) |

On an idle machine with 32 vCPUs, in three alternating runs, 16 ranks rose from 175 / **220** / 240 to 263 / **267** / 270 MiB/s. One rank fell from
366 / **381** / 419 to 336 / **347** / 378; that build also has the [check for a killed caller](partial-blocks.md), and other changes.
**The goal of 1,333 MB/s is far off.** A call takes 170 µs there, presumably mostly to wake the caller and the lock's next owner,
which the mount cannot avoid.

## Further attempts on an idle machine

One binary with temporary switches, 12 servers, in MiB/s. Cells are the range of three or four alternating runs. None of these changes is kept.

| Change | Records, 1 mount | Slabs, 4 mounts |
|---|---|---|
| None | 297 to 323 | 1,261 to 1,414 |
| No polling | 271 to 295 | 1,228 to 1,470 |
| Polling for 3 ms instead of 0.3 | 296 to 324 | 1,353 to 1,472 |
| No pause after a slow yield | 323 to 361 | |
| Both | 333 to 357 | 1,372 to 1,556 |
| Spinning without yields | 161 to 176 | |
| The mount and the grantor poll between claims | | 1,296 to 1,502 |
| A long write's window does not wait for the slowest rank | | 1,352 to 1,476 |
| No [claims for waiting writers](waiting-writers.md) | | 1,125 to 1,198 |
| The [preloaded library](parallel-writes.md) | 1,198 to 1,505 | 2,476 to 2,567 |

Without any pause, a polling thread that has lost its core would delay each request on a busy node. A version that paused only after two close slow yields gave 288 to 325
against 275 to 312 in six runs. That is within the noise, so it is reverted. Spinning halves the rate, presumably because the kernel wakes the caller on the polling thread's core.

A server that only copies the records reached 408 MiB/s asleep, and 575 while polling. In the mount's FUSE threads, switching and waking have more than three times the samples of both copies,
and no function of the mount has a twentieth of them. I had suspected the inspection of callers; the check for a pending kill is the only regular one. With the library, the rate is near the
1,583 to 1,715 MiB/s that this mount's two workers reach with one file per rank.
