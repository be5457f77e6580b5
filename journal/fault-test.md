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

The longest operations on real machines took 6.1 s and 12.9 s. No acknowledged write was lost even in the total power
losses, so both histories also pass without `--allow-unsaved-loss`.

## Findings

- With two machines destroyed, `status` reported the working metadata service as unavailable. The leader search tried
  members one at a time, and a machine that is off never refuses. The search now moves on after 300 ms of silence.
- A check of the same run with two of the four history files missing reported 12,251 violations, which shows that the
  checker notices values without a write.
- A run in which two servers were killed while two others were still restarting gave two reads `EIO` within 160 ms. All
  copies of a gap were down, and the client gave up after three quick rounds. It now waits 60 s for data that is only
  unreachable, and fails quickly only for data that is corrupt.
