# Priorities

## Problem

Each session got an equal share of a server's writes, and reads were served in the order of their arrival. A wide analysis job
therefore took most of the pool from a checkpoint. The goal is 90% of the servers' rate beside any number of other jobs.

## Options

None of the rejected options was built.

| Question | Choice | Rejected |
|---|---|---|
| Who knows a file's priority? | The metadata service puts it into the attributes, and the client marks its requests | Servers that ask for each file, as for the redundancy: 768,000 files times 300 servers. A query by the client: its first buffer would already wait among the others |
| Where is the mark? | The frame's kind. The transport needs it before it reads the payload | A field of the message. Waiting writes of other jobs hold all receive buffers, so a marked one could not arrive |
| How do servers share? | One more window, which counts both kinds and delays only normal requests | Weights in the fair queue: enough sessions outweigh any weight, and it covers neither reads nor reads against writes. A strict order starves the others |
| And the metadata leader? | Normal mutations wait before their deadline is checked | A second queue of proposals. A killed caller's change could then take effect after a later one |

The window follows the latency, so a light job with high priority leaves the others the rest of the disks. Reads had no window
at all, and a job that starts would find seconds of them in the disks' queues. They now pass this one in any cluster that has a priority.

## Results

`PRIORITY=high OTHER_MOUNTS=8 benchmarks/measure-competing-job`: a checkpoint on 6 mounts, beside 128 processes on 8 others, with 12 servers of
20 MiB/s. The figures are its time, to that without the other job. Each is one run of a development build on a busy machine.

| Step | Others write | Others read |
|---|---|---|
| The window | 1.52 | 1.40 |
| Only stalled requests leave it | 1.06 | 1.09 |

The first version removed every request from the window after 1 s, so that a write which waits for space blocks nobody. But a checkpoint's
requests all arrive at once and wait for seconds, so the window opened after its first second. Their credit for the others was also lost, because it
was granted on arrival and limited. A request is now stalled only if much later ones have finished, or none has.

The metadata leader's admission was not measured.
