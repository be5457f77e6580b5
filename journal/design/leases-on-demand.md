# Leases that move on demand

## Problem

A lease followed the open mode, and moved only at an open or a close. Nothing could keep a kernel's pages valid while
another mount had the file open, an idle descriptor made every write of other clients unbuffered, and size changes and
long appends needed a lock, range locks and fences that still left two races. Each handle had its own lease, so a
recall cost one commit per rank, and each open or close examined all handles of the file.

## Design

- A lease belongs to the session. All grants of a file have the same lease, which makes the rule for conflicts one
  comparison, and lets counters replace the scans (`holder_index.rs`).
- A demand gives up the session's lease in the same operation. A session therefore has a lease or waits for one, never
  both, and two sessions that both want more than `Read` cannot wait for each other.
- The client sends one request at a time (`lease_queue.rs`). It may have less than the service has granted, never more. It
  ignores a grant that could have been overtaken, and still answers its recall, so no sequence numbers are needed.
- The service picks the lease from the last one in the queue. Sessions that read and write at the same time end in
  `Uncached`, which needs no clock to stop a lease from moving back and forth.
- A grant says who else can have the file open. An open recalls it only if the holder must start to announce saves or
  growth. A file that one client uses, and a checkpoint without readers, send no more requests than before.

## Options

| Option | Result |
|---|---|
| Add `Suspended` to the leases of handles | 128 commits per mount and recall. Rejected by arithmetic |
| Convert the handles' leases at `upgrade finish` | Opens that still wait have leases which they cannot use yet. The file's first demand recalls them instead |
| Start every open of feature version 4 with a session's lease | It is one condition in `add_handle`, and makes an idle descriptor free. The library's tests and the simulator's lease scenarios passed with it, but the mount's suites were not run to the end, so it is not enabled |
| Every size change takes `Exclusive`, as first planned | One serial handover per mount, each with two commits, when all ranks call `ftruncate`. Growth only conflicts with reads and appends, so it runs under `Range` |
| Only shrinks take `Exclusive` | On 50 mounts with 8 ranks, a shrink by every rank took 2.3 s against 1.3 s for 0.3.0 (one run, an unoptimized build against a release, on an overloaded machine). The waiting shrinks now share one `Range` grant after the first |
| Keep a lease for as long as its grant took | With three contenders, each wait includes the others' hold times, so they would grow without bound. The limit is 100 ms |
| Return every shared lease when idle | Only `Exclusive` is returned. A paused holder of another lease delays shrinks, page reads and long appends until its eviction |
| Demand `Exclusive` after 30 unbuffered writes in a row | Not built. A writer therefore stays `Uncached` after another client's read, until that client closes the file |

## Mistakes

- `ftruncate` decided that it was a growth from a size that it had queried before it had the `Range` lease. An append
  in between made the call a shrink, which was then ignored. `appends_beside_size_changes` failed in 3 of 4 seeds.
- A save was announced to a session whose open waited for the recall of the announcing holder, which deadlocked under a
  guard. Announcements skip such opens, whose replies have the later size.
- A demand skipped the suspension of its own handles if the session had opened the file again after the first demand.
  All demands then waited (2 of 600 seeds with the model kernel).
- Two clients that each wrote and then read took turns at `Range` and `Exclusive`, and never became `Uncached`.
- The mount took `is_cacheable` to mean that its kernel has the file's size. A demanded lease does not imply that, so for
  a writer it now needs the only open of the file.
