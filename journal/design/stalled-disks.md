# Servers whose disks hang

## Problem

One of a server's two disks was frozen with `fsfreeze`. The server was excluded as slow, and a timer readmitted it after
30 s. It then could not stage any tail, so its groups stayed sealed. Sealed groups send no records, which were the only
evidence of slowness, so all ranks blocked for as long as the disk hung, with health `ok`.

## Options

Only the last one was built.

| Option | Result |
|---|---|
| The map service times out a proposal | It cannot tell which of up to four servers is at fault, and would exclude healthy ones in turn |
| The server exits, as after a failed write | A thread in uninterruptible sleep keeps the process, and nobody would name the disk |
| A test write before readmission | It adds a second write path, and a hung read of a coordinator passes it |
| The store counts pending and completed operations for each directory, and heartbeats report counters that stand still | Chosen. The proof of recovery is the completion of the operation that hung |

Reads, writes, syncs and journal writes have separate counters, because small writes keep completing in the page cache
while a sync hangs. A wait for a full file system, and a commit that does not fit in the reserve, count as stalls too.

With eight servers on one busy machine, eight ranks wrote 128 MiB every 5 s during a freeze of 70 s. The first checkpoint
took 2.4 s, and the other twelve 0.2 to 0.5 s. That was one run of a development build.

## Refusals that a server cannot diagnose

A member may reject a record as corrupt because of the primary's memory, the link or its own memory. The primary reports
the pair as unreachable, and the rule for partitions excludes one of them. That needs no new message. It can pick the
healthy one, but a faulty server soon is in several pairs. A coordinator does the same for a tail, only after 90 s, because
its own corrupt tail gets another coordinator after 60 s.

`server_that_rejects_records_is_excluded_instead_of_their_sender` was an expected failure: of a single pair, the rule excluded
the higher ID. It [now excludes the receiver](congestion.md#changes).
