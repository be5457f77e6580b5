# A model of the kernel for the simulator

## Problem

The mount's pages and size depend on orders that a real kernel produces rarely: a caller that wakes late after its reply, or an
invalidation that meets a locked page. A stress test shows such a fault as a hang or a lost store, and cannot replay it.

## Options

| Option | Outcome |
|---|---|
| A model checker over the state machine alone | Not built. It would need a second model of the leases, and both deadlocks below were in the real ones |
| The FUSE request handlers on a simulated device | Not built. They use threads, `/proc` and fuser's types |
| **A model of the kernel's inode, a small driver, and the production state machine and client library** | Chosen. The driver repeats the order of the mount's calls, so it must follow changes of that order |

Each system call is a task that takes the locks in the order of Linux, and can pause before each step. A page has four words,
so that a file of 24 words has all cases of partial pages. Each stored value is unique, which makes the check of a word
a comparison of intervals. A size is checked as one flag for each word.

## What it found

| Seeds | Fault | Place |
|---|---|---|
| 3 of 60 | An announcement waited for another client's open, which waited for the announcer's lease | The service |
| 2 of 600 | The first demand for a file did not suspend its own session's older handles | The service |
| 2 of 800 | A write within the size was not recorded, but raises the size if that is lowered before its caller wakes | The size's bounds |
| 1 of 800 | An adopted reply replaced the end of a write beyond the file's size | The same |
| 1 of 800 | A short page read lowered the kernel's size | The same |
| 1 of 1,500 | A write returned between a lowering and the observation of its stamp | The same |
| 1 of 400 | A drop that began at the last writable close had no null read, so a store through the next descriptor arrived after the lease | The drop of pages |
| 1 of 800 | A store into the range of a running hole punch was discarded, and an earlier one had been written | The kernel. It discards those pages after the reply, and holding their reads until then would deadlock. The check permits it |

The faults of the bounds gave no wrong result in 800 seeds, because the workload calls `fstat` before it uses a mapping, and that
corrects the size. They appeared when the model compared the bounds with the kernel's size at each `fsync`.

## What it missed

The first model sent the `GETXATTR` of `security.capability` only before a truncation. Linux also sends it before `fallocate`,
under the inode lock, where it deadlocked with the barrier of a hole punch. A test on a real mount found that.
