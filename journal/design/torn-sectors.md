# Torn writes destroy whole sectors

## Problem

The store had two fault models. Frames assumed that a torn write destroys its 4 KiB sector, and so are stored twice. Small
payloads were appended back to back, so an unsaved write rewrote the sector of a saved one, on all three members at about the
same time. The simulated disk never damaged a byte outside a write, so no test saw the difference.

Once it did, two more files failed:

| File | Effect of one power loss |
|---|---|
| Segment | A saved payload is corrupt. In `power_losses_during_small_writes`, 2 of 18 seeds found one |
| `raft-log`, `raft-state` | redb keeps both commit slots in its first sector, so the member cannot start: 3 of 10 seeds |
| `map` | A delta destroys its predecessor, on which an eviction may have relied. Found by reading |

## Options for segments

| Option | Result |
|---|---|
| Assume that a sector's other bytes survive | Rejected: it weakens "any number of power losses" for drives without power-loss protection |
| Pad every payload | Not built: 100 bytes always take 4 KiB, and compaction cannot recover that |
| Pad every `pwritev` | Not built: the writer is faster than the sync, so most writes have one payload |
| Pad after each sync | Chosen |

A payload gets its offset when it is committed, before anybody knows which sync covers it. Each lane therefore remembers the
position of the first payload in its last sector. If a sync has taken that position, the next payload starts a new sector.
Otherwise it shares the sector, and is queued under that earlier position, so no sync can take the first without the second.

Three details follow:

- Each write is filled with zeros to the end of its sector. An unaligned end of file would make the next write zero the
  rest of the saved sector.
- Compaction would pad its own output, and then compact that again. It now reads a batch first, commits it within one
  sync, and skips a segment with less than a sector of garbage.
- Small payloads of one sync stay in one directory, so that ten directories do not mean ten paddings.

No format changes: the journal has always had each payload's offset.

## Options for the databases

The header's copy is in a second file, which earlier releases ignore. It is synced before the original is written, so one of
them is always intact. That adds a sync to each redb commit, but not to the appends that go to the log's journal. Syncing
both at once would be faster, but one power loss could then destroy both. Moving the header within the file would change the format.

## Cost

Space: a payload that is synced alone takes whole sectors until compaction, so 100 bytes take 4,096. The 100 payloads of one sync
take 12,288 bytes for 10,000. Compaction brings 1,000 padded ones below 125 bytes each (`crates/store/tests/store/sectors.rs`).
Direct writes and multiples of 4 KiB cost nothing.

Time: the store's `benchmark restart` on ext4, alternating with the previous release, on a machine with a load average of about 300.
The ranges overlap, so this shows only that the cost is below that noise. The databases' further sync was not measured.

| Writes of 100 bytes | Before | After |
|---|---|---|
| 2,000, one at a time (3 runs) | 18.8 to 24.5 s; 1.6 to 2.0 CPU s | 15.7 to 26.8 s; 1.6 to 2.1 CPU s |
| 50,000, 128 at a time (2 runs) | 7.5 to 9.4 s; 1.4 to 1.5 CPU s | 8.8 to 10.3 s; 1.4 to 1.6 CPU s |

## Wrong guess

The first scenario cut the power at random times, and passed without either fix. A simulated write and its sync are almost
always one step, so the power must fail directly before a disk operation.
