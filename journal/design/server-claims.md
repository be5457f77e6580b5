# Claims without prediction

## Problem

The first claims (`journal/design/shared-writes.md`) were patterns that a descriptor predicted and the metadata leader granted. Uneven slabs have no
pattern. After about 30 writes the whole file lost its `Range` leases, and each write then waited for three copies while the kernel
let no other write of its mount run. The leader also compared each claim with all others, stopped at 65,536, and forgot them at a failover.

A write that has returned must be ordered before every later one. Without clocks, a write that no claim covers therefore needs one round trip.
The designs differ in what that round trip carries, and who answers it.

## Options

| Option | Outcome |
|---|---|
| Code an unbuffered write directly | Built, and kept for files with readers. Each call waits for its fragments' syncs, so the disks idle; see below |
| Exact claims in an interval tree at the leader | Not built. 768,000 ranks with 900 slabs each are 23 million requests per second |
| Claims at each stripe's primary | Not built. Every change of a group would have to move or revoke its claims, in the middle of the main job |
| Claims as wide as the neighbours allow | Not built. With round-robin ranks each slab then costs a recall, which is four messages more than an exact claim |
| A ticket from the primary, which drops the older of two overlapping writes | Not built. It needs no recall, but a descriptor has one version, so a primary cannot apply a part of a coded write |
| **Exact claims at grantors that are independent of the map** | Chosen. Only the loss of a grantor costs a flush |

| Question | Choice | Rejected |
|---|---|---|
| How does a restarted grantor know that it has forgotten claims? | The leader opens each table, and gets a random ID. That also tests the server, and lets it drop any table at any time | An epoch, because a restart need not raise it. Release messages, of which one checkpoint would need 1.8 million |
| Who removes a recalled claim? | The waiting client, with the recall's ID. A new grant to the holder cancels it | An immediate transfer: a waiter that gives up breaks the chain of recalls. The holder: its delayed message would remove a later claim |
| What does a recall take? | The holder's claims up to the end of the region | Only the required bytes: a wrong stride would cost a recall for each record |

I meant to delete the predictor. Records of a few KiB would then cost a round trip each, so it stays, but only claims ahead in the
background. It never gives up, and at long strides it claims one record for four that it has seen.

One read of a header used to end the buffering for good. Demanding `Range` again after a timeout would wait for a paused reader, with
all other calls queued behind the demand, so the leader first asks every client, and silence means no.

## Measurements

`epochfs bench checkpoint --pattern slabs`: 12 servers, 4 mounts, 16 round-robin ranks, with `fsync` and verified data. Each value is the
seconds of one run on a busy machine, so only large differences count. The new builds had no LTO, and no narrow codes for short writes yet.

| | 768 MiB, disks of 60 MiB/s | Stored MiB | 1,536 MiB, tmpfs |
|---|---|---|---|
| One file per rank, before | 1.40 | 971 | 0.52, 0.58 |
| Slabs, before | 5.40 | 2,038 | 2.86 |
| Only direct coding: a reader polls the file every 20 ms | 2.65 | 1,212 | 2.60; before, 2.34 |
| Only claims at grantors | 1.57; development build, 1.77 and 1.78 | 1,016 | 1.15, 1.15 |
| Both, with one read after 50 ms, and the leases demanded again | 1.94 | 1,085 | 1.37 |

The 768 MiB needed about 2,400 claim requests, and no recall. Reading them back took 1.8 to 2.1 s, against 1.6 s before and 1.1 s for one file
per rank. My unconfirmed explanation is that a small variable now lies in one or two fragments, whose disks all ranks read at once, in whole blocks.

## Wrong guesses

- I expected a pause of the writer to let a recall overtake its grant in the simulator. The grant is always handled first; only a
  partition from the grantor shows that race.
- Interleaved records became 1.5 to 2 times slower, although they needed one claim request for 10 to 55 writes. A quarter of the mount's time was
  `memmove`: the futures of a write had grown, and each request copies them. The future of a claim is now boxed; I did not measure that alone.

## Replacements with 6,000 mounts

A checkpoint of slabs on 300 servers ([time-profile.md](time-profile.md)) replaced its grantors four times, and its 104,000 requests for them waited
up to 2 s each. By the code, two causes grow with the number of mounts. Both changes have tests, **but were not measured at that size**.

| Cause | Change | Rejected on paper |
|---|---|---|
| The grantors were replaced whenever eight times as many mounts had opened the file | One replacement, at the eighth mount, to all servers | All servers from the start: each briefly shared file would cost 300 requests |
| Any one of 1.8 million connections caused a replacement if it was silent for 4.5 s, or its server was briefly marked down | With eight or more grantors, a client tries for 20 s, or 2 s once the server is down | A probe by the leader, which is the busiest node. Replacing one grantor only: each mount writes to all regions, and the kernel queues its other ranks behind the first that waits |

## Two writers of the same bytes could livelock

An independent model tester saw single writes take up to 41 s on a loaded machine, while several mounts overwrote one range. No data was wrong.

A write took one ticket for all of its requests, and a recall voids a ticket. A holder's request waits at the grantor until the holder's own recall has ended, so its ticket was always void
when it had in turn recalled the other mount. It discarded the grant and asked again, by which time the other mount's waiting request had started the next recall.

Each request now has its own ticket, like a first request. Ending the `Range` lease after some rounds was the alternative, but would slow all other writers of the file.

In 40 seeds of `contended_claims`, the longest series of recalls without a returned write was 73 to 337 without `ClaimTicketRenewal`, and is 2 or 3 with it. My first scenario, with one fixed
range and a timeout of 20 s, failed in none of 400 seeds. Presumably a holder must ask for further bytes to enter the cycle, and random delays end it after some time.

## What remains

- `stat` asks every mount that has had claims, and a replacement of grantors waits for all of them. So does the lookup of an `open` after the first claims, which by the code
  explains the slow opens [with 6,000 mounts](time-profile.md). A committed size would do for most callers, but a new mapping or `sendfile` would then miss returned writes.
- ROMIO's data sieving reads before each write, so it never gets claims.
- A recall sends the holder's whole buffer of the file if any of it lies in the range.
