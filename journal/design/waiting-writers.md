# Claims for waiting writers, and the time of shared slabs

## Problem

On tmpfs, slabs took 1.31 s against 0.40 s for one file per rank. The kernel runs one write of a file at a time, so a mount's time is the sum of
its calls. The tracepoints `fuse_request_send`, `fuse_request_sent` and `fuse_request_end` divide it. The table has one of 4 mounts with 4 ranks,
in ms, from one run at a high priority on a busy machine.

| 1,197 requests | Before | After |
|---|---|---|
| Handlers of 1,077 small slabs: mostly a claim's round trip | 429 | 225 |
| Handlers of 120 large ones: a copy, its page faults, and a claim | 303 | 107 |
| Waking a FUSE thread, and the kernel's copy | 210 | 148 |
| From a reply to the next request, with the `fsync` calls of early ranks, which hold the lock too | 287 | 223 |
| **Total** | **1,229** | **704** |

## Options

| Option | Outcome |
|---|---|
| **Move unused memory between the buffer pool's size classes** | Chosen. Uneven lengths made the pool unmap buffers and fault in new ones. For records, `munmap` alone had 6% of the mount's samples. Adjacent unused buffers are now merged and divided again |
| **Claim the ranges of the threads that wait for the inode lock** | Chosen. `/proc/TID/syscall` shows them. A scan starts at an unclaimed write, or when half of the last scan's claims are used, so it costs about one inspection per write |
| Let the threads of the mount and the grantor poll between claims | Built in `8075650c`, and removed. The column "After" still has it |
| Poll the device for 3 ms instead of 0.3, without pauses | Not kept: no gain beyond the noise |
| Read the device into pooled buffers, without fuser's copy | Not built. fuser cannot dispatch a request that another reader has received. The copy is at most 107 ms of the 704 |
| Send a window without waiting for the slowest rank while the servers are idle | Not built. It would shorten the first `fsync` (214 ms in one run of records), but narrow the codes on limited disks |

## Measurements

One binary with temporary switches, in MiB/s, in the order of three alternating runs. **The host was contended**: the virtual processors waited for
35 to 950 s per run, most in the first one with the switches. These figures do not establish the gain of any single change.

| Slabs on 4 mounts | 16 ranks | 128 ranks |
|---|---|---|
| Before | 1,141; 786; 796 | 710; 985; 700 |
| The pool and polling | 624; 725; 1,183 | 440; 696; 1,130 |
| **The pool and the scan** | 615; 1,219; 1,378 | 427; 1,224; 1,270 |
| All three | 727; 1,016; 1,123 | 618; 878; 1,079 |
| All three, and the longer polling of the device | 461; 1,540; 1,157 | 413; 825; 951 |

Polling lost in both calmer runs, so I removed it. It may still gain on an idle host. The pool was not measured alone. On the busy machine at a high
priority, all three together raised slabs from 976 and 1,157 to 1,901 and 1,913 MiB/s, and records from 849 and 1,022 to 1,222 and 1,477. The first
of each pair was traced.

## Wrong guess

I expected the scan to spare nearly every round trip. But a rank that has its reply often takes the lock again before the woken waiter runs: 59%
of the requests came from the thread of the previous one, and no scan can see those in time.

## Not done

- ROMIO's data sieving locks a variable's whole extent, so its ranks run one at a time. The exclusive lease for the lock's holder would buffer its
  writes, but would move back and forth between ranks in different variables. Claims cannot help, because each write follows a read.
- A mount's CPU time was 1.7 to 3.1 s/GiB for one file per rank on that host, against a goal of 1.0.
- No coded write spans stripes. The run with 6,000 mounts waited for [replacements of grantors](server-claims.md), and had coded about 90% of its bytes.
