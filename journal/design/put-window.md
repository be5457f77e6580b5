# What limits a checkpoint on one machine, and the put window

## Problem

Three goals were missed or had no current figure: the CPU time per GiB, the share of one real disk's limit, and the restart read.
On separate machines, a server without spare CPU time also fell from 220 MB/s to between 30 and 60 MB/s.

Unless stated, figures are from a virtual machine with 32 vCPUs (AMD EPYC) whose host had other tenants, with 12 servers, 4 mounts and
verified checkpoints of 2 GiB. All variants were switches of one executable, and alternated. The host's speed drifted by 30% between
rounds, so compare the figures at the same position of their cells.

## Profile

`perf` on a loaded Xeon (Ice Lake) with ext4, in CPU s per GiB of the files. A server receives 1.25 bytes for each of those.

| Mount: 2.49 | | Servers: 2.10 | |
|---|---|---|---|
| TCP sends, of which zeroing the socket's pages takes 0.28 | 0.76 | Copy from the socket; AES-GCM; CRC | 0.33; 0.19; 0.09 |
| The kernel's FUSE copy, with pinning the pages | 0.48 | Wake-ups, replies and other TCP work | 0.56 |
| AES-GCM; CRC; parity | 0.33; 0.18; 0.13 | Writes and syncs | 0.18 |
| The copy to the write buffer | 0.25 | Other user code | 0.72 |
| Other user code | 0.34 | | |

The passes over the bytes alone exceed both goals on these machines. On tmpfs, new pages add up to 2.9 to the servers' time.

## The put window follows the disk's time

The window took a put's whole latency for the disk's. When the runtime's queues made that exceed 20 ms, it shrank, so each write and
sync had fewer puts, which needed still more CPU time. It now counts only the time in which the put's directory was writing or syncing.

One server on 2 cores got puts of 64 KiB from 600 connections. Its device discarded the data, so nothing was verified.

| Variant | Puts per second | CPU s/GiB |
|---|---|---|
| Before | 28,268; 19,642; 18,404 | 1.15; 1.66; 1.75 |
| The put that ends admits all waiters that fit, instead of each waiter waking the next | 27,998; 21,029; 15,887 | 1.16; 1.55; 1.97 |
| The same, and **only the disk's time** | 28,338; 26,638; 24,168 | 1.15; 1.21; 1.34 |
| Also: a journal sync wakes no unsynced put, and the free space is read every 100 ms | 24,758; 25,160; 20,152 | 1.32; 1.29; 1.61 |
| The third row, with 2 ms between syncs | 18,156; 24,411; 20,732 | 1.79; 1.33; 1.57 |

- The disk's time removes the slow runs, and does not speed up the fast one. Alone, in a debug build on the loaded Xeon, it took 1.98 and 1.79 CPU s/GiB
  against 2.08 and 2.23. Checkpoints on tmpfs did not change. I did not repeat the collapse on separate machines.
- I expected the chain of wake-ups to limit the admissions, and was wrong. Admitting all at once also broke the share of replicated
  writes, which reads the queue's virtual time after its own admission. It was dropped.
- The fourth row gains nothing measurable. The separate signal for a store's failure stayed because it costs nothing; the free space is read as before.
- With puts of 512 KiB, 4 cores took 4.1 to 4.5 GB/s at 0.88 to 0.98 CPU s/GiB before, and 3.9 to 4.7 GB/s at 0.86 to 0.99 with the fourth row's changes.

## Threads, copies and checksums

Each cell has two checkpoints on tmpfs for each of three rounds. `epochfs local` gave each process 2 worker threads.

| Variant | Checkpoint, MiB/s | Mounts, CPU s/GiB | Restart read, MiB/s |
|---|---|---|---|
| Before | 3,482, 2,090; 4,082, 4,031; 2,859, 3,287 | 2.37 to 2.87 | 4,745; 4,812; 3,730 |
| **4 threads per mount** | 4,629, 4,531; 3,906, 4,356; 3,813, 3,825 | 2.63 to 2.90 | 5,218; 4,262; 3,777 |
| 8 threads per mount | 4,375, 4,449; 3,938, 4,098; 3,010, 3,335 | 2.73 to 3.15 | 5,376; 5,204; 4,082 |
| 4 threads per mount and per server | 4,132, 4,325; 3,744, 3,981; 3,490, 3,183 | 2.63 to 2.85 | 5,061; 4,512; 4,238 |
| 4 per mount; non-temporal stores to the write buffer; holders skip the CRC of reads | 4,891, 4,985; 4,024, 4,693; 3,130, 3,393 | 2.46 to 2.76 | 5,242; 5,175; 3,248 |
| 4 per mount; `vmsplice` of the ciphertext; 8 MiB of read-ahead | 4,106, 4,603; 4,181, 4,034; 3,287, 3,040 | 2.33 to 2.53 | 5,422; 4,680; 3,954 |
| 128 ranks per mount: before | 3,219, 2,949; 2,947, 3,510; 2,058, 2,023 | 2.41 to 2.98 | 2,660; 4,071; 3,264 |
| **With 4 threads per mount** | 3,782, 3,929; 3,448, 3,509; 2,482, 2,336 | 2.68 to 3.19 | 4,708; 4,247; 2,829 |

- The mounts' threads were the limit. **That gain is one of local clusters only:** a mount on its own machine already has up to 8.
- Non-temporal stores saved 7% of the mounts' CPU time here, and nothing on the Xeon (medians of eight: 2.17 without, 2.19 with). The commit "Copy long
  writes to the write buffer with non-temporal stores" has them, and the next one removes them.
- `vmsplice` moved the cost: the mounts saved 12%, and the servers, which then copy from colder memory, spent 13% more.
- Neither the holders' CRC nor the read-ahead limits the restart read.

## One real disk

The earlier 45% compared a checkpoint with the disk's best run of another series. Here `fio` and the clusters alternated, each after 2 s of rest.

| MiB/s to the disk: 1.26 times the checkpoint's rate | Rounds 1; 2; 3 | Writes; flushes per checkpoint |
|---|---|---|
| `fio`, 16 direct writers of new files | 3,256; 1,910; 1,903 | 1,320; 4 |
| As it is | 2,930, 2,849; 1,574, 1,609; 1,453, 475 | 9,400 to 12,700; 670 to 910 |
| A put window of at least 32 MiB | 1,830, 1,929; 1,813, 1,867; 1,521, 1,913 | 5,200 to 5,700; 230 to 260 |
| 10 ms between syncs | 1,475, 1,444; 1,462, 1,405; 1,450, 489 | 10,500 to 13,900; 800 to 1,000 |
| `fallocate` for each segment | 1,394, 1,681; 1,410, 2,655; 1,664, 1,570 | 8,400 to 9,700; 570 to 680 |

The disk changed between a fast and a slow state within rounds, and sometimes stalled. In the slow state, the product reaches 76 to 84% of `fio`, and 80 to 101%
with the large window, which also saves a fifth of the servers' CPU time. That window was again not kept. It is 200 ms of each server's share of this disk, for which
every read, small write and change of the map would wait, and it helps only servers that share one disk.

A later series of `benchmarks/compare_checkpoints.py`, on a quieter host with 5 s of rest, found the disk mostly in its fast state: 2,532 / **3,305** / 3,606 MiB/s.
The checkpoint reached 1,785 / **1,849** / 1,945, which is 71% of that with its parity, and 1.24 times CephFS with 8+2. The goal of 85% is missed. The large window was not measured in that series.
