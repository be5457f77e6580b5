# The size of buffered requests

## Problem

A write that found the buffer full first sent its file's buffered bytes. A full buffer is the steady state of a checkpoint,
so 128 ranks with 8 KiB records stored 15 KiB extents, which are never coded. The threshold of 1 MiB applied to a whole file
and ignored stripes, so unaligned records and the ranks of a shared file left short requests too.

## Decision

Unsent writes are kept by window, the range of one request. A window is sent when it is full. Only a shortage cuts it
earlier, at an aligned offset. Unsent bytes stay below two thirds of the buffer, so a waiting writer needs to send nothing.
Adjacent writes below 4 KiB are copied together, because each otherwise takes 512 further bytes of the buffer.

Stored bytes per byte, with 12 servers limited to 40 MiB/s and 2 mounts (`epochfs bench checkpoint`, one run each):

| Pattern | Threshold per file | Windows |
|---|---|---|
| `irregular`, 16 ranks of 32 MiB | 1.35 | 1.25 |
| `irregular`, 32 ranks of 3 MiB | 1.33 | 1.28 |
| `irregular`, 256 ranks of 4 MiB (all cuts at 1 MiB) | 1.40 | 1.28 |
| `segments`, 64 ranks of 8 MiB, 47,008-byte records | 2.87 | 1.60 |
| `segments`, 16 ranks of 64 MiB, 47,008-byte records | | 1.28 |
| `interleaved`, 700,000-byte records | 1.44 | 1.28 |
| `interleaved`, 47,008-byte records | 2.73 | 1.45 |

Short segments probably stay at 1.60 because each rank's `close`, and each recall of a claim, sends all ranks' windows.

The first version cut at every multiple of 1 MiB once half of the buffer was unsent. I expected the ranks to spread out,
but ranks in lockstep all cut at the first opportunity. With 8 KiB records, 128 ranks had a mean extent of 1,161 KiB. Cutting
at 2 MiB until 60% is unsent gives 1,438 KiB, and 1,098 KiB with 256-byte records.

The cost is that the unsaved bytes of a growing file stay on the client for up to 30 s, instead of 100 ms.
