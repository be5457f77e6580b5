# Transport: TLS for control traffic, raw payloads for file data

## Problem

Every connection must be authenticated and control traffic encrypted, but a server must take 20 GB/s. A plain TLS stream
encrypts everything, and rustls copies each byte at least twice on each side besides encrypting it.

## Options

| Option | Outcome |
|---|---|
| One TLS stream for everything | Built, as `encrypt_file_data`. Figures below |
| A TLS control connection and a plain data connection | Not built. It doubles 6,000 connections per server, and a request and its payload could fail separately |
| Kernel TLS | Not built. It needs the `tls` module on every node, and still encrypts each byte |
| TLS records and raw payloads interleaved on one socket | Chosen |

The first sketch had no length prefix: the reader would parse TLS record headers, and expect a payload after the record
that ends a body. rustls may append a key update record after any write, which would land between a body and its payload
once in millions of records. Each group of records therefore has a 4-byte length prefix.

## Cost of encrypting file data

`measure_transport`, loopback, both ends in one process, 1 MiB payloads, 4 calls in flight per connection. Three
alternating runs of 1 s, load average 14 on 32 cores.

| | Raw payloads | Encrypted |
|---|---|---|
| 1 connection, MiB/s | 2,137, 2,706, 2,980 | 1,521, 1,525, 1,256 |
| 8 connections, MiB/s | 18,007, 19,503, 19,319 | 8,462, 7,717, 8,359 |
| 8 connections, CPU µs per MiB | 629, 629, 649 | 1,658, 1,703, 1,699 |

Encryption adds 1.1 CPU s/GiB per hop, so 3.3 per saved GiB, which about equals the cost of everything else that a write
cannot avoid (3.8). **It is off by default.** Raw payloads cost what iperf3 costs on this machine (0.74 to 0.80 s/GiB),
so the framing leaves nothing to gain. The encrypted path was not tuned: it makes three copies on the sending side and
four on the receiving side that rustls's unbuffered interface could partly avoid. That was version 0.1.0;
`payload-encryption.md` describes what replaced it.

Empty calls take 20 to 25 µs each with one in flight, and reach 137,000 to 180,000 per second on one connection with 64.
6,000 connections open in 2.9 s and then hold 33 KiB each, for both ends together.

## Detecting a dead connection

- `TCP_USER_TIMEOUT` was rejected: it also fires when a healthy server applies backpressure with a zero window, it does
  not notice a paused process, and the simulator's network does not have it.
- Pings from the caller were rejected: a ping queues behind the payloads that the server is not reading.
- Chosen: the server sends a keepalive every 4 s while it has or is receiving requests, and the caller gives up after 10 s
  of silence. An idle connection has no timer. The caller counts requests that it abandoned after sending too; otherwise
  a caller with 1 s timeouts would never have a call old enough, and would keep a dead connection until TCP's
  retransmission timer, which backs off to 120 s, fired again.

## Fuzzing

`cargo fuzz run frames` made 355,481 runs in 181 s under AddressSanitizer, with no crash, hang or allocation above 65 MiB.
