# Rebuild the fragment, not the extent

## Problem

A lost fragment was repaired by converting its extent: at 8+2, 24 bytes written for each lost byte. A server shared all of its extents
with the same nine others. All primaries read from those nine without a limit, and the detector, which did not count those reads, excluded
all nine as slow. Checkpoints took 1.5 to 2.2 times as long while one of 150 servers was repaired.

## The record

| Option | Verdict |
|---|---|
| Change the stored descriptor in place | Rejected. Backfill, tails and reads identify content by version, so two members could disagree under one version |
| A table of replaced holders in the map | Rejected. Spares are chosen for each extent, and a corrupt fragment has no failed server to key on |
| Append the descriptor again, with other receipts, for the ranges in which it is still the newest | Chosen. It is a conversion whose record is coded. Liveness, release, tails, backfill and the readers' retry needed no change, and the store got no new format |

The primary decodes the payload and encodes it again, instead of solving for the one fragment. That computes two parities for nothing, but the
descriptor has checksums only of the payload, so nothing else would verify a parity fragment. Decoding on the spare would save one ninth of the
traffic, and would need a second place that knows the fragments' health.

A holder that is up is its own first spare. That forms no new set of holders, and also works in a pool without a free failure domain.

The model needs nine further rules. The hardest to detect is the spare's catch-up to the epoch, after 2,041 walks. It
first needed 33,947, until inventories preferred the spare.

## Pacing

The primary used to take a share of its own clients' bytes, although the holders did the work. It now sends the divisor, and each holder and
spare applies it to its own clients. A refused read is repeated alone, since the other seven have spent their shares. A spare admits a fragment
before it gets the payload, so waiting repairs take none of the memory of clients' writes.

Without two of twelve servers, the disks allow 0.83 of the healthy read, and two thirds of the extents have no redundancy left. Their repair
reads as much as the restart does, so a share of one for one allows at most 0.45. Reads now leave a repair one byte in sixteen and the idle time.
The price is that such a repair ends up to one restart later. Writes still leave it one for one.

| Development builds on a loaded machine, 12 disks of 20 MiB/s, 768 MiB, three alternating runs, MiB/s | Before | After |
|---|---|---|
| Restart read | 228, 231, 229 | 226, 227, 228 |
| The read during which two servers are killed | 48, 46, 40 | 124, 116, 117 |
| Restart read without them | 101, 104, 94 | 176, 173, 170 |

That is 0.41 to 0.45 of the healthy read before, and 0.75 to 0.78 after.

One run lost one of 150 servers in 15 racks, with 32 clients, checkpoints of 600 MiB and 240 MB/s of disks. The repair wrote 16 MB and converted
nothing; the server's even share of the 1,800 MiB of coded data was 15.7 MB. The checkpoints took 0.96 and 0.94 times the quiet one, and no server was
excluded. The cores were saturated throughout, which can hide a slowdown. The rebuild, the pacing and the rings were not measured separately.

## Sets of holders

With S rings, a repair reads from up to 9 S servers, and S times as many triples share an extent. Eight rings keep those triples within twice the
number that the groups have anyway; [coded-writes.md](../../docs/developers/coded-writes.md#placement) has the figures. A ring for each stripe was rejected,
because consecutive stripes would no longer be spread evenly. A ring for each file would leave one shared file with nine partners.

## Wrong guesses

- "Never replace a draining holder" seemed to be a test of its state. But a server that returns with empty disks is drained under its old ID, and a drained one
  can be declared lost. The row now records whether the server was active when it was lost.
- An inventory removed each fragment from its list at the first descriptor that named it. While both descriptors are live, the second would have
  found nine fragments missing.
- A conversion that was waiting for a paused migration went on as a conversion when a holder failed. A job now checks its plan again after the wait.
