# Reserved space

## Problem

`fallocate` only grew the file. It succeeded for a petabyte, and a write into its range failed once another user had
filled the pool. Checkpoint writers call it for 768,000 files, so it must cost much less than writing them.

## Where the reservation lives

These options were compared on paper; only the last was built.

| Option | Result |
|---|---|
| `EOPNOTSUPP` | glibc then writes a byte into each block, which is slow and races with other ranks |
| An extent for each stripe, as coded writes reserve their copies | Exact, but 60 million replicated requests for a checkpoint, and a new kind of extent in each reader of the index |
| One total, of which each server withholds its share | A small file's stripes are on three servers. A safe bound for 50 stripes on 12 servers is 40 stripes on each, against a mean of 12.5 |
| A sum for each group, in the metadata service (chosen) | Exact. A call adds to one counter for each stripe, up to the number of groups. Concurrent calls share one round of requests to the servers |

A server learns one number, which it saves. Asking for it after a restart would make writes wait for the metadata service.

## Which write may use it

A flag from the client would be stale on a mount that opened the file before another one allocated it, which is how MPI
programs preallocate. The primary instead asks the metadata service, and only after a write has not fitted. A pool with
space pays nothing.

## Release

| Option | Result |
|---|---|
| Subtract each commit's written bytes | Rewriting a header 70 times would release 70 times its size |
| The leader asks the servers what they store | Exact, but 60 million lookups for a checkpoint |
| Each commit names up to three ranges, and otherwise a span and a count of bytes, which count as evenly spread | Built first, and wrong. An overwrite in the span counted as a first write, and writes to some groups released the space of others |
| Each commit names all of its ranges | Exact, but 6,000 mounts with interleaved records would send 40 million ranges through the log |
| A commit names its three longest ranges, and the span of the others, about which the leader asks the servers (chosen) | Exact. Sequential writers cause no lookup. Others cause one request to each server for 8,192 reserved stripes, after the commit has returned |

A piece is now either written or reserved, and every limit errs toward keeping a reservation. Two races could still have
ended one early. A hole punch and a new allocation can fall between the query and its log entry, so the entry carries the
file's release revision. They can also fall between another mount's write and its commit, so a file that was punched
while shared treats all ranges of commits as spans.

Until the commit, written bytes count twice. That can refuse another user's write early, but never a reserved one. The
limit for fragments ignores reservations, because a checkpoint would otherwise end its own coded writes.

A file's ranges have one row each. A single row with a bounded list would have to merge gaps when 768,000 ranks allocate
their own segments: either without reserving them, which breaks the promise, or with it, which never gets released.

## Concurrent calls

- Ranks that all allocate the same range would each count it. A request that overlaps a pending grant waits for it.
- A server raises its amount only if the whole request fits. A refused petabyte therefore blocks no write.
- A grant counts twice between its application and its reply. The simulator found a seed in which that refused 9 of 12
  ranks in a pool with room for 7. A request that lacks only such bytes now waits for the next round.
- While calls arrive, the servers withhold some space in advance. On a machine with a load above 200, that lowered the
  median of 30 consecutive calls from 12 to 15 ms to 5 to 6 ms. Before reservations, the call took 0.2 ms and no request.
- The log entry names the granted bytes. If a hole punch has enlarged the need meanwhile, the request is repeated.

## Trees

A reservation for a directory tree can use the same two requests: it adds an even amount to each group, and
`FindAllocations` answers for each file below the directory.
