# `SEEK_END` returned a size near 2^63 during an eviction

An independent model tester found it. `seek_returns_fence_size` shows it.

`SEEK_END` reads the kernel's size when its caller runs again after the reply. By then the
[fence of an eviction](evicted-kernel-inodes.md) could have raised that size.

The mount now checks the session and records the caller under one lock with the reply, and the fence waits until the recorded
callers have run. For a caller outside the mount's PID namespace, it can only wait 100 ms.
