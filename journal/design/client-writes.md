# The client's write order and retries

## Problem

A client keeps each write until three servers have synced it, and resends it after a configuration change. Three things
can go wrong: a resent write overtakes a later one that overlaps it, a write that all members lost is applied again over
another client's data, and retries add load when the pool can least afford it.

## Order

| Option | Why not, or why |
|---|---|
| One queue per session, resent in its original order | Order is lost anyway once writes use several connections, and a failed connection's last requests can be handled after those of the next. One slow group would also block all others |
| An overlapping write waits for the *acknowledgement* of the earlier one | Wrong under an exclusive lease. If all members lose power, the first write is applied again, after the second |
| On reapplication, trim the lost write by the later ones | Correct, but it needs new checksums and a second copy of the overlap logic |
| **An overlapping write waits until the earlier one cannot be applied any more** | Chosen. For a shared write that is its acknowledgement, and for an exclusive one its sync |

Writes in flight then commute, so each has its own task and the order of resends is irrelevant. The cost is one sync
latency for each overwrite of unsaved bytes. The application rarely sees it: overwrites merge in the write buffer, and
reads overlay unsaved bytes. This cost was not measured by itself.

An exclusive lease is returned only after all its writes are saved, and servers refuse an evicted session. "Reapply only
under a continuously held lease" therefore needs no lease history: it is the write's `is_shared` flag.

## Retries

- A late reply is never a reason to resend. After 250 ms the client long-polls *another* storage server for a newer map,
  on a connection of its own, and moves the request as soon as its group's route changes. The only timeout is 60 s.
- The map service is asked at start, and after three storage servers in a row have failed.
- After an attempt with an unknown outcome, a write of 256 KiB or more first asks whether the group has it.
- Reads are cheap to repeat, so they go to the next member after 1 s.

## Races that shaped the code

| Race | Resolution |
|---|---|
| A `stat` or an open is answered before a concurrent `close` commits the size, and its reply is processed after the inode's state is gone | A closed inode's state lives until every request that was in flight at its close has been processed |
| A reader sees a hole, a writer fills it, and the reader's size query then covers it | A hole counts as zeros only below a size that was known *before* the read |
| A read overlays one buffered write, and the servers return a later one for the rest of the block | A running read's overlay also collects the writes that start during it |
| A forked child's `close` consumes a background error, and the parent's `close` succeeds | An error fails every later sync of the files that were open when it occurred |
| A cancelled lock request is undone after the application has requested the lock again | New requests wait for running cancellations |

## Wrong guess

The first run of the library's cluster tests hung in 7 of 20. Stuck requests on idle threads suggested a lost wake-up in
the client or in Tokio's blocking pool. The cause was a one-member Raft service that gave up its leadership after 1.8 s
without a request.
