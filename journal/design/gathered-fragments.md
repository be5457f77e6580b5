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

## Larger batches, measured again

Nothing of this section is in the product. The commit "Add switches for the store's batches, a null disk and a put generator" has the
prototype, and the next one removes it. All cores were busy with other work, and the disk was shared with it.

The profile of a verified checkpoint of 12 servers on one ext4 disk, with 512 KiB puts:

| Part of the servers' CPU time | As it is | With all switches |
|---|---|---|
| Copy from the socket, AES-GCM and CRC | 14% | 21% |
| Other TCP work | 13% | 20% |
| Writes and syncs | 11% | 5% |
| Wake-ups: futex, epoll and the scheduler | 25% | 20% |
| Other user code, with the allocator. No function has more than 1.2% | 34% | 30% |

| The same checkpoint, 2 GiB; alternating runs | MiB/s to the disk | CPU s per received GiB | Context switches per put |
|---|---|---|---|
| As it is | 2,721; 2,626; 2,100 | 1.49; 1.63; 2.04 | 10 |
| Puts may queue for 80 ms instead of 20 | 2,601; 2,314; 1,698 | 1.61; 1.39; 1.80 | 8 |
| A put window of at least 16 MiB | 2,730; 2,113 | 1.49; 1.58 | 7.6 |
| All switches: 32 MiB, writes of 4 MiB, 10 ms between syncs and between journal writes, and the two below | 2,784; 2,764 | 1.31; 1.32 | 5.5 |
| Another series, two checkpoints of one cluster: as it is | 2,345; 2,505 | 1.82; 1.60 | 10.5 |
| A put window of at least 16 MiB | 2,849; 3,035 | 1.31; 1.24 | 7.3 |
| 10 ms between journal writes | 2,449; 2,327 | 1.62; 1.59 | 9.8 |
| The free space is read every 100 ms, and a journal sync wakes no unsynced put | 2,788; 2,562 | 1.64; 1.55 | 9 |

| One server on 4 cores with a null disk; puts without commits, unverified; three alternating runs | Puts per second | CPU s/GiB |
|---|---|---|
| 512 KiB | 10,092; 10,507; 8,139 | 0.62; 0.65; 0.80 |
| 128 KiB | 11,346; 27,436; 21,530 | 1.81; 0.94; 1.10 |
| 128 KiB, with 2 ms between syncs and between journal writes, 4 ms between short writes, and the last row above | 23,128; 23,643; 25,939 | 0.88; 0.93; 0.82 |

- A window that follows the disk would allow 20 ms plus three sync latencies, at most 80 ms. On this disk that is the row with 80 ms. It
  gained no rate, and raised the sync latency from 8 ms to over 20 ms. The floor of 16 MiB gained 20% in one series and nothing in the other.
- The bytes cost about 0.25 CPU s/GiB. The rest is per request: about 80 µs for a put of 128 KiB even with large batches, where
  0.6 CPU s/GiB would allow 45. It is spread over the connection's task, the handler's task, three waits and the reply, so batches in the
  store cannot reach the goal. That needs fewer requests: several fragments in one put, or longer extents.
- Pauses between syncs removed the slow mode with 128 KiB in these three runs. They are the most promising switch, if small writes are exempt.
- The share of the disk's limit is unknown. `fio` with 12 direct writers reached only 930 to 1,530 MiB/s in the same series.
