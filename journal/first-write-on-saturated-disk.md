# The first write of a new cluster failed on a saturated disk

**Found by** a developer, twice, with a write of 256 MiB. The error was not kept. The stall detector was suspected.

**Not reproduced.** Each row is a new cluster at 61e4811, and one write of 256 MiB with `fsync`, at a load average of 170 to 740.

| Fault | Servers | Result |
|---|---|---|
| All nodes share an ext4 loop device that is frozen for 3, 12 or 40 s at a time, and thawed for a twentieth of that | 6 | Saved after 16, 49 and 41 s |
| Each sync takes 3 s, on the storage servers or on all nodes | 6 | Saved after 115 and 157 s |
| Each sync takes a random time of up to 5 s, likewise | 6 | Saved after 39 and 30 s |
| Up to 20 s, likewise | 6 | Still waiting after 240 s, when the runs were ended |
| Up to 20 s on the storage servers, for 270 s | 6 | Saved 8 s after the fault's end, at epoch 100 |
| The same | 3 | Saved 12 s after the fault's end, at epoch 8 |

No call returned an error, and each saved file was read back intact.

The detector does exclude and readmit servers whose syncs are slow at random, every few seconds. That makes writes wait, but
does not fail them. It is not the only reason for the long waits: three servers, which leave it almost nobody to exclude, did
not finish either, and the second row shows that the write needs about 38 syncs in sequence.

A timeout of the caller would explain the report. So would `ENOSPC`, if the other program also filled the disk. Nothing was
changed, and there is no test, because no run shows a broken promise.
