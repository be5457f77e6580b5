# `SEEK_END` returned a size near 2^63 during an eviction

An independent model tester found it. `seek_returns_fence_size` shows it.

`SEEK_END` reads the kernel's size when its caller runs again after the reply. By then the
[fence of an eviction](evicted-kernel-inodes.md) could have raised that size.

The mount now checks the session and records the caller under one lock with the reply, and the fence waits until the recorded
callers have run.

For a caller outside the mount's PID namespace, that first fix waited only 100 ms (`uninspected_seek_returns_fence_size`).
`SEEK_END` holds the inode lock until it has read the size, so the fence now also waits for a call barrier.

Both waits end after 10 s, because another holder of that lock can wait for the fence. The cost is that an eviction can take that much longer.

That wait also [delayed other mounts](seek-delays-eviction.md).
