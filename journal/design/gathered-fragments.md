# Fewer wake-ups for each fragment

## Problem

A server used 0.93 to 1.15 CPU s per received GiB, against a floor of 0.3. Its profile has no hot spot. With 128 KiB fragments, each put
caused 2.4 to 3.8 context switches: a lane's writer took a thread for the one or two fragments that it found, and each write was synced.

## Measurements

A generator sent puts to one server with 8 directories, whose device discarded the data after a delay, so no data was verified. Other
work kept all cores busy, and the same case used twice the CPU time as on an idle machine. Each row is one run; compare within a series.

| 6 cores, 256 connections, 128 KiB | Puts per second | CPU s/GiB | Context switches per put |
|---|---|---|---|
| Before | 29,387 | 1.18 | 2.4 |
| A lane waits for 2 MiB or the end of the running sync, and takes a backlog of 4 MiB | 40,776 | 0.91 | 1.5 |
| **The same, and at least 2 ms between shorter writes** | 45,083 | 0.78 | 0.9 |
| Another series: before | 28,150 | 1.24 | 3.8 |
| A lane waits for 1 MiB or the sync | 32,042 | 1.07 | 2.8 |
| 2 MiB, 4 MiB and 2 ms, as chosen | 35,950 | 1.05 | 1.0 |
| Only a pause of one timer tick after each sync of fragments and of the journal | 36,493 | 1.09 | 2.2 |

The rows in which a lane waits also had a put window of at least 32 puts per directory, which was not kept. The pause after each sync
was rejected because every small write would wait for it.

With the unchanged window, three alternating pairs gave 36,424, 26,069 and 19,532 puts per second before, and 35,559, 34,075 and 30,198
with gathering, at 1.03, 1.42 and 1.63 against 0.92, 1.03 and 1.25 CPU s/GiB. A checkpoint on disks of 40 MB/s took 1.06 times the disks'
time with and without it.

| 4 cores, 500 connections paced to 5 MB/s, 512 KiB | CPU s/GiB |
|---|---|
| Before | 1.19 |
| **`SO_RCVLOWAT` while a read waits** | 0.98 |
| Also gathering, with 4 ms | 0.87 |

| A verified checkpoint of 12 servers on one ext4 disk; two runs | MiB/s | Servers' CPU s per GiB of the files |
|---|---|---|
| Before | 2,145; 1,598 | 1.73; 2.22 |
| **Both changes** | 1,823; 1,603 | 1.75; 2.12 |
| Also a window of at least 32 puts | 2,323; 2,363 | 1.26; 1.34 |

## What did not help, or remains

- Gathering gains nothing measurable on the shared disk. The put window aims at 20 ms, and so admits only a few puts of each server there.
  The larger window was not kept: on a disk of 40 MB/s, each journal write would wait 400 ms behind it.
- A sixth of the servers' time in that checkpoint is the first touch of their receive buffers, which a running server has behind it.
- Fewer requests per byte need larger extents or a commit of several stripes. Neither was built.
