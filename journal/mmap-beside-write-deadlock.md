# `mmap` beside another thread's write deadlocked the process

**Found by** an independent model tester.

**Symptom.** One thread overwrote a file with `pwritev`, or with a `pwrite` of 2 MiB, while another one mapped it with `MAP_SHARED`.
Both blocked, and `SIGKILL` did not end the process.

**Cause.** With `FOPEN_PARALLEL_DIRECT_WRITES`, `mmap` waits for the running parallel writes while it holds the process's address
space lock. The mount needs that lock to read the write's arguments and data.

**Fix.** The mount no longer sets the flag, so each write holds the inode lock exclusively, which `mmap` does not take.

**Test.** `tests/regressions/kernel_cache/test_mmap_beside_write_deadlocks.py`.

**Cost.** The overwrites of one file on one mount run one at a time, as extending writes always did. For a shared file without range
leases, their round trips no longer overlap. Not measured.
