# A slow server stopped connecting new clients

**Found by** a [scale test](scale.md#the-handshake-collapse). It is partly fixed.

**Cause.** A connection is closed once it has waited 2 s for its turn, but that time started at its task's first poll. The time
in the runtime's queue did not count, so the server spent its time on clients that were about to give up.

**Fix.** The time starts when the connection is accepted.

In these runs, 3,000 clients retried against one server thread, which slept in each handshake. Each figure is the number of
clients after 20 and 40 s of one run, at a load average of 200 to 700.

| Server | 15 ms for a handshake | 30 ms | 60 ms | 100 ms |
|---|---|---|---|---|
| Before | 819, 1,779 | 220, 249 | 90, 90 | |
| It empties the kernel's accept queue without yielding; not kept | 645, 1,477 | 167, 180 | 36, 36 | |
| With the fix | 635, 1,506 | 179, 518; 245, 444; 192, 370 | 57, 105 | 42, 42 |
| With the fix, and 4 turns instead of 32; not kept | | 205, 452 | 32, 65 | 15, 15 |

**What remains.** From about 60 ms for a handshake, the server still almost stops connecting clients. It recovers when they leave.

**Tests.** `time_before_the_first_poll_counts_as_waiting`, and the expected failure `slow_server_keeps_connecting_clients`.

**Cost.** A server with no free turn closes a connection sooner, and its client retries.

## A second attempt, not kept

The server emptied the kernel's accept queue without yielding, and had fewer turns too. Each figure is the number of clients in the
first and second 15 s of one run.

| Turns | 100 ms for a handshake | Fast handshakes, beside a task that blocks the thread for 20 ms at a time |
|---|---|---|
| 32 | 79, 25 | All 3,000 in the first |
| 16 | 96, 86 | All 3,000 in the first |
| 8 | 123, 116 | 1,634, 1,366 |
| 4 | 126, 126 | 376, 733 |

Few turns end the collapse, but slow down a server that is merely busy. With 16 turns, 40 further clients took 3 to 26 s in 20 runs,
against 53 s in one unchanged run, so the collapse only became milder. The number of turns would have to follow the duration of a step.
