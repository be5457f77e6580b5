# A writer beside its readers

## Problem

One open for reading on another mount made a writer unbuffered. A job that appends 4,000 lines took 0.13 s alone, 16 s beside an idle
descriptor and 18 s beside `tail -f` (`benchmarks/measure_reads.py --only writers`, on a loaded machine).

## Options

| Case | Option | Result |
|---|---|---|
| An idle reader | Leases follow use from the first open that mixes readers and writers | Chosen. The reader has no lease until it reads |
| A following reader | It reads from the writer's buffer | Not built. It needs a path between clients, and would show bytes that no server has |
| | The lease moves at each read | Not built. Each move costs a save and four commits |
| | `Uncached` after the first read, as before | The writer stays slow for as long as the file is open |
| | The writer demands `Exclusive` again, and keeps it for a turn | Chosen. A read waits for up to 300 ms and a save |
| A paused reader | Demand the lease without asking | The writer would wait for the eviction |
| | Ask the readers first | Chosen. A reader that pauses between its answer and the recall still blocks the writer |
| A writable descriptor that only reads | Its first read demands `Read` | Chosen for files of over one block. For smaller ones it gains nothing, and two cases with a paused or cut-off mount waited longer |

| Debug build, one run | Alone | Idle reader | Following reader | Slowest read |
|---|---|---|---|---|
| 4,000 lines | 0.18 s | 0.20 s | 0.20 s | 0.19 s |
| 1,000 fields of 130 KB | 0.26 s | 0.33 s | 0.32 s | 0.30 s |

Both runs fit into one turn. A longer writer spends 75 ms of every 375 ms unbuffered. The price is that a writer that is paused during a turn blocks the readers.

## Goals that are missed

| Goal | Reason |
|---|---|
| A save beside a dead or paused reader | That kernel ends `sendfile` and io_uring reads at its old size. Only a fence on every idle file would prevent that, and `FIONREAD` and `statx` would show the fence |
| 16 ranks append to one log as fast as on MooseFS | Turns among appenders would do it, but a paused mount would then block the others, which `test_paused_appender_blocks_appends` forbids. Without a lease, each append needs a size query, for which the leader asks every server |
| Reads beside an unrelated writable mapping | They took 1.03, 1.28 and 1.79 times as long in three runs. The mount must find each call's buffer before it replies. It cannot limit that to the time of its own invalidations, because `mmap` and the page guard drop pages too |
| Opens of files of over 64 KiB without commits | Built and reverted: [announced opens](announced-opens.md) |
| 1,000 clients read one field | A repeated read comes from the server's page cache, but a coded block has one holder, and nothing spreads its reads |

**Tests.** The scenario `readers_beside_writers`. Turns only choose when to demand a lease, so they have no safeguard.
