# `syncfs` and `sync`

## Problem

`syncfs` returned 0, the mount was killed, and another mount read the old data. The kernel sends `FUSE_SYNCFS` only to virtiofs, to `fuseblk` mounts,
and from protocol 7.47 to a root mount that requests it. The mount does request it, but Linux 7.3 has protocol 7.46.

## Options

| Option | Result |
|---|---|
| Keep a dirty page in a hidden file, and save all files before answering its write | `syncfs` started the write, and returned after 0.3 ms without its reply. The kernel does not wait for FUSE's writeback |
| Save each write before it returns | That is `O_SYNC` for every file |
| `fuseblk` on a loop device | `syncfs` waits for the request. But a server that is killed as the last process of its mount namespace never ends: it waits uninterruptibly for its own reply to `FUSE_DESTROY`. It was first rejected for that |
| The same, with the server outside the namespace | It ends, in a test program. Every call that the mount makes on itself would need a path through another process |
| The same, with a descriptor of the namespace (chosen) | It ends, and nothing else changes |

## Design

- An exiting process queues the closes of its descriptors, then the unmounts of its namespace, and runs that work in reverse order. A descriptor of the
  namespace delays the unmounts until those closes are done, so the connection is aborted first. The mount, the watchdog and the page guard each hold one.
- The kernel shows the device's path as the source, but `mount -a`, `df` and `epochfs locate` know a mount by its configuration file. A thread therefore
  mounts from an empty root of its own, in which that path is the device.
- The device is empty, and the kernel frees it with the mount. The mount falls back to plain FUSE if any step is refused.
- A connection that nobody serves any more is detached with `MNT_FORCE`, because the unmount would wait for a reply.

## Cost

The type is `fuseblk.epochfs`. Any `sync` on the machine waits for a paused mount, and for the cluster if the mount has unsaved writes. `umount` waits for a
paused mount. `no_loop_device` avoids all three. Without root or a loop device, the kernel still returns success without a request.

A mount that is killed together with its watchdog during a call on itself has always remained until root aborts its connection. It now also blocks `sync`.
The first version of the test met that once, by killing all three processes during the probe at the start.

The tests are in `tests/regressions/client/test_syncfs_does_not_save.py`.
