# Admitting writes to a pool that is nearly full

## Problem

A member cannot refuse a record that has a version without stalling its group, so the primary must know beforehand that
the write fits on all three members. Asking them for every write costs a round trip.

## Options

| Option | Result |
|---|---|
| Each primary keeps at most `available / server_count` in flight, by the member's last report, and one record while that report is over a second old. | Wrong. A primary that was idle while the others filled the member still had its large share, and one 4 MiB record per primary alone exceeds a small reserve. Sixteen `dd bs=4M` on four 256 MiB servers hung for good, and `rm` freed nothing because the files were open. |
| A larger reserve in the simulator, which had hit the same stall. | Wrong too: it hid the fault, on the guess that only a scaled-down capacity could cause it. The independent check of the promises found it on real processes. |
| Credits of `min(available, reserve / 2) / server_count`, and an explicit hold for any write above the credit. | Chosen. After a member becomes full, each primary can deliver at most one credit, so the age of a report does not matter. A refusal always comes from a fresh answer. |

With the last option, the sixteen writers all end with `ENOSPC`, and 60 seeds of the simulator's `full_pool` pass with the
default reserve.

## Cost

A hold adds one round trip per member. It is needed for the first write to each member, near a full disk, and when a
server's capacity is below about 64 × `server_count` × the write size: 19 GiB for 1 MiB writes on 300 servers.

On 15 servers, 300 clients wrote 600 MiB in 1 MiB stripes. The three capacities alternated three times on one 8-vCPU
machine, with three checkpoints each. The table has medians and ranges.

| Capacity | By the formula | Disks limited to 20 MB/s | Unlimited, on tmpfs |
|---|---|---|---|
| 100 GiB | Ample credit | 7.24 s (6.92 to 7.57) | 0.59 s (0.52 to 1.52) |
| 1,100 MiB | One write in flight per peer | 7.19 s (7.10 to 7.44) | 0.64 s (0.50 to 1.52) |
| 900 MiB | A hold for every write | 7.40 s (7.24 to 7.62) | 0.65 s (0.52 to 0.75) |

Holds cost about 2% with limited disks and 10% without, both within the spread. A real network adds two round trips to
each write's latency, which was not measured.

## `ENOSPC` while compaction could make room

The simulator's pool of 8 MiB per server gave `ENOSPC` without any fault. It was first doubled, and then the error was
permitted in every small pool. Both hid a wrong answer: a server refused a write as soon as its free space was too
small, although overwritten data awaited compaction, or a crashed primary's hold had not expired. One refused with
3.1 MiB of data where 4.5 MiB fit.

A refusal now distinguishes a full server from a temporary shortage. For the latter, the server compacts at once and
the primary retries for up to 60 s. It waits without its other reservations, which could expire meanwhile. The garbage
that compaction skips, 1/32 of a segment, does not count as reclaimable, so a full pool still refuses at once.

## A restart that used up the reserve for compaction

In 1 of 20,000 seeds, a full server never compacted again, and each write waited 60 s for its `ENOSPC`. A segment that is
closed early in a reused file is charged only for its payloads, but a restart charges the file's length. That server had
1.7 MB of such ends in 8 MiB, and after the restart compaction had no room for a payload of 512 bytes.

The restart could charge up to the last live payload instead, but the ends would then stay on the disk for good. Compaction
is now limited only by the file systems, whose free space has always included those ends. That also frees a server that
restarts with a lower capacity.
