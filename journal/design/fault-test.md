# The fault test on real processes

## Problem

The simulator does not run the kernel, FUSE, TCP or a real `fsync`. A second test must drive mounts, and be able to cut
single links on one machine.

## Options

| Option | Result |
|---|---|
| `epochfs local`, with signals | It cannot partition: all nodes share the loopback interface. |
| A TCP proxy per pair of nodes | Not built. Nodes advertise their own addresses, so it needs a test-only rewriting of the map. |
| A namespace per node, with blackhole routes | Not built. `connect` fails at once, which is a refusal and not silence. |
| A namespace per node, with a wrong static neighbour entry | Chosen. It drops one direction silently, and needs only `ip`. |

The load, the final read and the check are separate commands, so the same workload runs on real machines. There the
check takes a bound on the clock difference.

## Runs

| Setting | Faults | Recorded | Violations |
|---|---|---|---|
| One machine, seed 1 | Each of the nine default faults once; 90 epochs | 35,316 block writes, 62,456 block reads, 954 checkpoints | 0 |
| 12 machines | 6 power losses of one machine, 3 of all eight servers, 8 partitions, 3 pauses, then 2 machines destroyed; 209 epochs | 31,386 block writes, 55,724 block reads, 1,297 checkpoints | 0 |
| 12 machines, at 57c6f5d, with direct I/O | An add and a drain, 5 power losses of one machine, 2 of all servers, 4 partitions, 1 pause, and 1 machine destroyed midway; 122 epochs | 17,747 block writes, 32,377 block reads, 693 checkpoints | 0 |
| 12 machines, at a39a529 | An add and a drain, 3 power losses of one machine, 2 of all servers, 1 partition, then 2 machines destroyed | 10,366 block writes, 19,875 block reads, 446 checkpoints | 0 |
| 12 machines, at 9a9fc05, half of the servers with `keep_free_segments` | Two adds and a drain, 5 power losses of one machine, 3 of all servers, 3 partitions, 1 pause, then 2 machines destroyed; 191 epochs | 15,733 block writes, 28,878 block reads, 682 checkpoints | 0 |

The longest operations on real machines took 6.1, 12.9, 7.3 and 9.4 s. No acknowledged write was lost even in the total
power losses, so all four histories also pass without `--allow-unsaved-loss`. The last two were checked with a clock
difference of 100 ms. As a control, the servers then ran with an `fsync` that does nothing: 25 s after one power loss of
all of them, a read of 40 files that had just been closed had not finished.

## A second recorder

A separate set of Python workloads, which is not in the repository, covers what the load above does not: range leases,
appends, locks, racing creates, `sendfile`, mappings, sizes, times, `ENOSPC` and evictions. All of its mounts share one
clock. It checks each block for linearizability, and compares sequential calls on three mounts with an exact model.
Nine deliberate changes of a clean record were all detected.

| Setting | Faults | Recorded | Violations |
|---|---|---|---|
| One machine, at 9a9fc05, six runs | 74: kills, pauses, partitions, old, empty, full and corrupt disks, evictions, drains | 485,208 block observations, 45,463 modelled calls | 0 |
| One machine, at 79dd76b, four runs | 40, also a full pool | 219,894 block observations, 27,232 modelled calls | 0 |
| The 12 machines above, at 9a9fc05 | Those before the total power losses | 39,038 block observations, 3,023 modelled calls | 1: a write's time replaced that of a later `futimens` on a shared file |

Two more runs with a full pool at 9a9fc05 prove nothing. In one, a worker crashed on a file that was shorter than its
model while the pool was full. In the other, the files that failed calls had left filled the pool before the final read.

## Findings

- With two machines destroyed, `status` reported the working metadata service as unavailable. The leader search tried
  members one at a time, and a machine that is off never refuses. The search now moves on after 300 ms of silence.
- A check of the same run with two of the four history files missing reported 12,251 violations, which shows that the
  checker notices values without a write.
- A run in which two servers were killed while two others were still restarting gave two reads `EIO` within 160 ms. All
  copies of a gap were down, and the client gave up after three quick rounds. It now waits 60 s for data that is only
  unreachable, and fails quickly only for data that is corrupt.
- The second recorder found that `open` returned `ESTALE` for a name that another mount kept replacing (220 of 1,305
  calls), a panic in `SEEK_END` that only a release build turns into an exit, and a deadlock of the trim in a full pool.
- Random faults missed a loss of saved data, which reading the cause of a simulator failure showed. A writer that had
  returned its exclusive lease wrote without one, while a dead client's waiting open still had a `Range` lease. That
  client's eviction then cut the file to its committed size, and the writer's `fsync` succeeded. It needs two opens and
  a crash within one recall, and no commit until the eviction. The service now ends such unused `Range` leases when
  the exclusive one is returned. 118,144 simulated seeds had not found it.
