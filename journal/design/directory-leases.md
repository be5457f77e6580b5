# Directory leases

## Problem

At a round trip of 2 ms, 7,680 ranks wrote a checkpoint in 6 s, and `ls -l` of it took 80 s, `du` 71 s and `rm -r` 154 s.
Every lookup asked the leader, which asked two followers, so each request costs two round trips.

## What each lease gained

One process, three directories down, 2 ms added to the loopback, dev builds, one run each. The 32 cores had a load average
of 60 to 135, so the times are upper bounds. The requests are the leader's counters.

| Work | Lease | Requests per file, before | After | Time per file in round trips, before | After (range of runs) |
|---|---|---|---|---|---|
| `ls -l` | Read | 1.47 | 0.003 | 6.3 | 0.08 to 0.23 |
| `du` | Read | 1.46 | 0.003 | 6.2 | 0.05 to 0.12 |
| `find -size` | Read | 1.49 | 0.003 | 7.0 | 0.04 to 0.13 |
| `rm -r` | Read and removal | 3.09 | 0.02 | 16.5 | 0.10 to 0.13 |
| `tar -x` | Read | 5.0 ([earlier count](mount-round-trips.md)) | 3.09 | | 14 to 28 |
| Open and read 4 KiB | Retention, added to the read lease | 2.09 | 0.13 | 8.8 | 3.0 to 4.9 |
| The same again | The same | 2.04 | 0.02 | 10.3 | 1.0 to 1.3 |

`rm -r` of 768,000 empty files took 139 s and 4,121 requests. What remains of the listings, the removals and the repeated
read is local: the kernel caches no names, so each path component is a FUSE request. A file of `tar` waits for two commits and
one write, which are six round trips. With 20 ms per round trip, the fastest twentieth of its calls added up to 7.3.

## Options

| Option | Outcome |
|---|---|
| Commit first, and hold the reply until the caches are invalid | Not built. One rank could get `EEXIST` from `mkdir`, and then `ENOENT` from its own cache |
| Replicate read leases | Not built. Every listing would be a commit. Instead a new leader waits for 0.5 s |
| Let each lease expire after 0.5 s | Not built. `rm` reads 100,000 names before it uses them. The session's leases expire together, and any reply renews them with the list of recalls (volume leases) |
| A lease for each inode | Not built. It needs memory for each file and session. A file with one link has one directory, so one index serves all sessions. Files with several links stay uncached |
| Let the kernel cache names under the lease | Not built. Dropping a name needs the directory's lock, whose holder can be waiting for another mount's recall. A lifetime does not help, because it starts when the caller wakes |
| Keep handles after `close` for the next open | Not built. A frozen mount would block the writers of files that it has closed |
| Send the open in the background | Not built. A mount that freezes before it arrives loses an open file to an `unlink`. The retention lease closes that gap; without it, 18 of 20 seeds fail |
| Defer creates | Not built. It would save two of the six round trips of `tar` |

## Path prefetch and name prediction stay

A directory in which many mounts create is never leased, so the leases do not replace them. Seconds for 4 mounts at 2 ms:

| Version | 1,280 creates by 64 processes | 200 by 4 processes | 200 with `O_EXCL` in the working directory |
|---|---|---|---|
| Before, with polling | 1.13, 1.57, 1.34 | 1.50, 2.12, 1.58 | 0.99, 1.34, 1.27 |
| Leases, without polling | 0.87, 1.26, 1.13 | 1.04, 1.44, 1.25 | 0.94, 1.05, 1.15 |
| The same without prediction | 0.97, 1.35, 1.13 | 1.08, 1.28, 1.07 | 1.01, 1.21, 1.04 |
| The same without prediction and prefetch | 4.85 | 1.71 | 1.54 |

Prediction applies only to the last column. The difference there is within the noise, but under this load most creates missed
its window of 10 ms: it saved 18 to 28% of the lookups. On an idle machine it should save one of two requests, so it was kept.
A measurement there should decide.

## Wrong guesses

- I skipped the inspection of the caller for every cached lookup. Ranks that leave a barrier then pass the cached path, the
  first create ends the lease, and the others look their names up one by one under the kernel's lock. 256 ranks on two
  mounts took 0.62, 1.03 and 0.76 s, against 0.54, 0.36 and 0.51 s before. A create now always prefetches, from the cache if it
  can: 0.20, 0.23 and 0.21 s, at half the load.
- I measured the gap between removals from start to start. At a round trip of 50 ms no series ever began, and a loaded leader
  would have had the same effect. The gap now starts at the end of the previous removal.
- I expected random leader changes to show a missing grace period. None of 40 seeds did. A service with one member that
  restarts at once shows it in 20 of 20.

## Cost

A removal lease cannot expire, because its removals must be both visible and safe during a pause of 30 s. A mount that dies
during a series of removals therefore blocks that directory until its eviction.
