# Conversion and release of coded extents

## Problem

A coded extent needs three copies when a holder fails or leaves, when it ages, or when its space is needed. At 8+2 on 12
servers, one drain touches 10 of 12 extents, and each converted byte is read once and written three times. That must not slow
a checkpoint, and a cluster of 16,384 mostly idle groups must not pay for the bookkeeping.

## Decisions

Unless a figure is given, these rest on reasoning, not on a measured comparison.

| Question | Choice | Rejected |
|---|---|---|
| How does the primary read fragments? | `FetchFragment` on the peer's transfer connection, paced by the holder. The decoder is the client's. | A `StorageClient` in each server: it has a second map, and its reads count as client load, so conversion would earn its own share. I first wrote a second decoder, and deleted it. |
| Does a conversion record make a member busy? | No. | As client writes, conversions would stop each other and backfill. |
| Record size | At most 1 MiB, each with its own permit. | Whole extents: a checkpoint that starts would find about three 4 MiB records in each disk's queue, 0.6 s at 20 MB/s. 256 KiB: four times the index for all long-lived data. |
| When are groups reported? | After a change of the server table or the settings, when a heartbeat's reply asks, and every 10 s. | After every epoch: each ended session starts one. |
| When is a group scanned? | New descriptors alone, while nothing else has changed. | The first version scanned the whole group after each write, so a checkpoint rescanned two hours of data five times a second. |
| Who tells a restarted holder's primary that it has *no* fragment of a group? | The primary names the groups in its request. | The design's inventory at start alone: an old disk does not know the groups that it has lost. |

## Changes to the design

The safety rules are those of the model. These change only when something happens.

- A restarted holder gets 1 s for its inventory even if several are unconfirmed. Otherwise a power cut, or a change of
  primary after a rolling restart, starts converting everything. The extents count as degraded meanwhile.
- Missing fragments count as damage only after the primary has pulled the range and asked whether the file exists. Holders
  can apply a deletion before the primary, and a returning member can have a descriptor that a record in its gap supersedes.
- The design says that a descriptor's reservation covers the conversion on every member. A new member that is not the
  primary may lack the descriptor, and cannot refuse a record, so the conversion reserves space on it.
- A holder offers corrupt fragments at once, and a drained one all. I first let a *draining* holder offer all. That fences
  writes that are about to commit with a spare, and makes them replicated.

## Measurements

Development build on a shared machine (load 70 to 140 on 32 cores), 12 servers in service at 20 MB/s, 24 library clients,
384 MiB checkpoints every 40 s, 8 checkpoints of converted older data, 12 MB/s of reads. One server is added and one drained a
quarter of the way into a checkpoint. The quiet median was 2.44 s (slowest of 8: 2.69 s). No byte was wrong.

| Event | Duration | Checkpoint in which it starts | Later checkpoints |
|---|---|---|---|
| Convert everything (about 4 GiB) | 86 s | 2.47 s | 2.69, 2.52 s |
| Add and drain | 54 s | 2.76 s | 2.55 s |
| Add and drain | 57 s | 2.82 s | 2.48 s |
| Add and drain | 53 s | 3.12 s | 2.47 s |

Conversion costs a checkpoint 1 to 4% during a drain, and the change takes 1.3 to 1.4 intervals. It costs reads more: the
median went from 12 to 34 ms, and the 99th percentile from 66 to 193 ms. One record occupies such a disk for 52 ms.

I suspected conversion of the first checkpoint's 1.13 to 1.28x. It is not the cause: against the two preceding checkpoints,
that one took 1.06 and 1.14x with migration paused, and 1.19 and 1.15x without, and at most 17 MiB had moved by its end.

A wrong alarm: a small pool gave `ENOSPC` after 96 files with coding and 111 without, while 145 MiB of fragments remained.
In a repetition (103 and 107 files), the full server had no fragments, and the same 236 MiB in both runs. With so few
stripes, placement decides the count, so the test checks the fullest server instead.
