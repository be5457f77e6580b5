# Encrypting file data without copies

## Problem

New clusters encrypt file data. In version 0.1.0 that nearly doubled a checkpoint's CPU time: TLS records hold 16 KiB, and
each byte was copied three times on sending and four times on receiving.

## Options

| Option | Outcome |
|---|---|
| rustls's unbuffered interface | Not built. Headers and tags lie between the 16 KiB records, so the receiver must still move every byte |
| Kernel TLS | Not built. It needs the `tls` module on every node |
| Own records of 256 KiB, with keys from the TLS exporter | Chosen. TLS still carries the headers, and so the payloads' lengths |

AES-128-GCM on one 256 KiB buffer, in CPU s/GiB, two runs on a loaded AMD EPYC with AVX-512:

| Library | In place | Verdict |
|---|---|---|
| ring 0.17 | 0.134, 0.134 | It encrypts only in place, and a sender must keep its plaintext. The copy adds 0.02 even from the cache |
| graviola 0.4 | 0.129, 0.127 | In place too, and only for newer x86-64 and AArch64 processors |
| aws-lc-rs 1.20 | 0.106, 0.105 | Chosen, also for TLS. It encrypts into another buffer. A clean build takes up to 100 CPU s more |

## Result

12 servers and 4 mounts on tmpfs, 16 ranks, 2 GiB checkpoints. The four clusters ran side by side and wrote in turn, after
one warm-up each. Other work kept the load average at 55 to 60 on 32 vCPUs, so the rates are only comparable with each other.
CPU time counts the nodes, mounts and ranks.

| | MiB/s | CPU s/GiB |
|---|---|---|
| 0.1.0, plaintext | 1,465, 1,835, 1,733, 2,143 | 6.76, 6.05, 5.95, 5.87 |
| 0.1.0, encrypted | 866, 769, 800, 1,062 | 11.96, 12.15, 11.34, 11.13 |
| Coded, plaintext | 2,691, 2,144, 3,148, 2,926 | 4.43, 4.18, 3.62, 3.57 |
| Coded, encrypted | 2,417, 1,972, 1,814, 1,972 | 4.76, 4.46, 4.76, 4.46 |

By the medians, encryption added 5.6 CPU s/GiB on three hops, and now adds 0.7 on 1.25: 1.9 against 0.6 per hop, which is
this change's own gain. Encrypted, the CPU time is 0.40x that of 0.1.0. In plaintext it is 0.65x, above the goal of 0.6x.

## What remains

Percent of the samples of all nodes and mounts during an encrypted 3 GiB checkpoint:

| Mounts | | Storage servers | |
|---|---|---|---|
| TCP sends, with the loopback's delivery | 12 | tmpfs writes | 18 |
| FUSE's copy in the kernel | 9 | Protocol, store and runtime; no function above 1 | 12 |
| Page faults, while the write buffer first grows | 6 | TCP receives | 7 |
| Encryption | 5 | Scheduling, polling and small sends | 8 |
| The copy from fuser's buffer | 3 | Decryption | 4 |
| Parity; CRC-32C | 1; 1 | CRC-32C | 1 |

Plaintext is sent by reference (`write-path.md`), so I tried that for ciphertext, in the same setup at a load average of 130:

| | MiB/s | CPU s/GiB |
|---|---|---|
| `writev` | 510, 638, 724, 809 | 6.82, 5.87, 5.72, 5.81 |
| `vmsplice` | 427, 751, 859, 905 | 7.28, 5.76, 5.44, 5.05 |

I had expected it to remove half of the sends' 12%. The mean gain is 3%, within the noise. It is not in the product, because
the ciphertext must then be kept until the reply, which can more than double the memory of a mount's writes.
