# Analysis reads, measured

The designs are in [write turns](write-turns.md), [cached versions](cached-versions.md), [cached reads](cached-reads.md) and [announced opens](announced-opens.md).

`benchmarks/compare-reads /dev/shm/reads OLD NEW moosefs`: release builds on one idle machine with 32 cores, 12 servers on tmpfs, 4 mounts, no added
round trip, no checkpoint beside it, verified data. Cells are minimum / median / maximum of three alternating runs; the host was busy in the third.

| Case | Now | `5a3ec60` | MooseFS |
|---|---|---|---|
| 4,000 lines, alone, s | 0.25 / 0.28 / 0.31 | 0.20 / 0.21 / 0.23 | 0.77 / 0.78 / 0.96 |
| The same beside an idle reader | 0.26 / 0.27 / 0.34 | 7.0 / 7.2 / 7.4 | 0.78 / 0.79 / 0.99 |
| The same beside a follower | 0.24 / 0.27 / 0.30 | 8.5 / 8.6 / 8.8 | 0.78 / 0.82 / 0.95 |
| 1,000 fields of 130 KB, alone, s | 0.23 / 0.25 / 0.34 | 0.24 / 0.26 / 0.26 | 0.46 / 0.47 / 0.66 |
| The same beside an idle reader | 0.31 / 0.34 / 0.46 | 2.5 / 2.7 / 2.8 | 0.56 / 0.58 / 0.80 |
| The same beside a follower | 0.35 / 0.47 / 1.06 | 3.2 / 3.4 / 3.5 | 0.60 / 0.62 / 0.71 |
| That follower's slowest read, s | 0.31 / 0.31 / 0.32 | 0.012 / 0.013 / 0.014 | 0.09 / 0.10 / 0.11 |
| 950 reopened fields, s | 1.22 / 1.26 / 1.92 | 3.8 / 4.1 / 4.3 | 0.52 / 0.61 / 0.70 |
| Bytes sent per byte of those fields, in 20 passes | 1.94 / 1.97 / 1.98 | 171 | |
| 100 opens of files of 100 KiB, s | 0.16 / 0.20 / 0.27 | 0.22 / 0.23 / 0.31 | 0.05 / 0.06 / 0.07 |
| Their Raft entries | 196 / 197 / 197 | 199 / 199 / 200 | |
| 16 readers of one input, read-only descriptors, s | 0.14 / 0.14 / 0.25 | 0.15 / 0.15 / 0.16 | 0.18 / 0.20 / 0.35 |
| The same with writable descriptors | 0.15 / 0.15 / 0.26 | 0.63 / 0.64 / 0.66 | 0.20 / 0.20 / 0.27 |
| 2,048 warm reads of 8 KiB, s | 0.12 / 0.14 / 0.15 | 0.11 / 0.14 / 0.16 | 0.010 / 0.015 / 0.015 |
| The same beside a writable mapping | 0.14 / 0.15 / 0.27 | 3.5 / 3.7 / 4.2 | 0.004 / 0.004 / 0.005 |
| Immutable file, thousands of reads per second: sequential, 720 bytes, cold | 348 / 376 / 508 | 5 / 12 / 21 | 366 / 506 / 582 |
| The same, warm | 523 / 527 / 799 | 5 / 10 / 22 | 420 / 691 / 823 |
| Sequential, 8 KiB, cold | 56 / 64 / 82 | 5 / 12 / 12 | 55 / 56 / 65 |
| The same, warm | 126 / 130 / 134 | 5 / 9 / 14 | 133 / 160 / 214 |
| Random, 4 KiB, cold | 9.2 / 13.0 / 13.1 | 1.4 / 2.5 / 2.6 | 3.6 / 4.3 / 4.6 |
| The same, warm | 443 / 514 / 586 | 12 / 22 / 22 | 457 / 459 / 484 |
| One pass over 512 MiB in calls of 4 MiB, MiB/s | 1,527 / 1,982 / 2,099 | 1,156 / 1,458 / 1,600 | 691 / 769 / 860 |
| The same for an immutable file | 699 / 784 / 861 | 1,364 / 1,371 / 1,985 | 493 / 696 / 819 |
| `cp` of 256 MiB, s | 0.15 / 0.15 / 0.23 | 0.76 / 0.81 / 1.32 | 0.95 / 1.48 / 2.17 |
| `cp` of a hole of 8 GiB, s | 0.015 / 0.017 / 0.027 | 0.15 / 0.15 / 0.29 | Over 45 |
| 16 ranks append 4,800 lines, s | 5.0 / 5.2 / 6.9 | 4.8 / 5.0 / 10.4 | 1.4 / 1.5 / 1.8 |
| 1,000 uncached reads of one field by 16 processes, s | 0.25 / 0.27 / 0.35 | 0.25 / 0.29 / 0.44 | 0.18 / 0.18 / 0.34 |

`5a3ec60` has no immutable flag, so its files stay ordinary ones. One server sends all bytes of the hot field in both versions.

- A single pass over an immutable file runs at 0.4 times the rate of a direct one. The kernel's small read-ahead requests and its second copy are the suspects; it was not profiled.
- A cold field costs 1.97 bytes per byte, although its blocks have 1.5. Debug builds gave 1.52 before coded reads were widened only within their descriptors. That change is the suspect.
