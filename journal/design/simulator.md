# The simulator

## Problem

The faults that corrupt checkpoints need several rare events in the right order. A test on real processes runs a few
dozen faults a minute, and cannot repeat a failure.

## Choices

| Choice | Alternative | Why |
|---|---|---|
| A `Host` of our own on tokio's paused clock | turmoil, not tried | We needed pauses, crashes between two disk operations, and packets that survive a partition. The whole world is about 1,000 lines. |
| A crash can be triggered inside a blocking operation | Crashes between tasks only | A simulated blocking operation is atomic, so no crash would ever fall between a write and its sync. |
| Duplicates come from a stalled connection that the caller abandons | Copying frames | TLS rules out copied frames, so they would test something that cannot happen. |
| Each seed enables a subset of the faults | All faults always | With all of them the cluster is mostly down, and few writes are saved. The two were not compared by bugs found. |
| A graph of "took effect before" for each block | A general linearizability checker | Each write is unique, so the check is polynomial. An unsaved write may also vanish, which a register cannot express. |
| A probe that sends requests with old maps | Waiting for wrong data | Without read confirmation, 1 of 60 random seeds failed, and every seed of the directed scenario. |

A seed costs about 1.2 CPU seconds for 44 virtual seconds. The profile is flat: copying 6%, allocation 7%, and no other
function above 1%. Buying 500 cores for six minutes was cheaper than tuning it.

tokio's `UnhandledPanic::ShutdownRuntime` was my first way to end a failed run. It drops tasks while its scheduler is
borrowed, and a destructor that wakes a task then aborts the process. A panic hook now signals the main task.

## Bugs found

Those in the Raft crate are in [raft.md](raft.md). Each rate is a rough one, from the search that found the bug.

| Bug | Rate | Cause and fix |
|---|---|---|
| A file was larger than its last truncation, with zeros at its end | 1 in 50 | A truncation lowered a group's end offset to the new size. A second one skipped that group, since it held none of the remaining bytes. The end offset is now cleared. |
| One write took effect twice, the second time over a later write | 1 in 1,000 | After a truncation refused one piece, the client sent all pieces again. It now sends only the refused ones. |
| A hole punch made the file larger | 1 in 100,000 | Its end was committed like a write's, after the write that had extended the file was lost. |
| An intact disk was taken for an old one | 1 in 2,000 | The registration of an ended process arrived after that of its successor. A registration now names its predecessor. |
| `verify` reported unequal copies | 1 in 200 | A copy had restored a deleted file on one member. Verification first removes such files. |
| A corrupt extent was never repaired | 1 in 2,000 | Repair needed every block, and the other copies had reclaimed a superseded one. It now works block by block. |
| A group stayed sealed | 1 in 1,000 | A full server was proposed as a new member and could not stage the tail. It is now the last choice. |
| A group stalled on a full member | 1 in 1,000 | Writes in flight exceeded the reserve. |
| A group stayed sealed | 1 in 8,000 | The coordinator's tail had a corrupt record that no other member had. The map now prefers another coordinator; without one, the group still waits. |
| With `buffer_shared_writes`, a read returned zeros for a concurrent write of its own client | Found by the option's first seeds | The read used a size that included the buffered write, after it had sent the buffer. It now sends the buffer after it takes the size. |
| A `close` and every other writer of the file waited for ever after `ENOSPC` | 1 in 150 | The trim waited for all `Range` leases, including that of the handle whose close was to follow it. |
| A service never regained its majority | 1 in 4,000 | An idle leader's write of a fence had failed. openraft did not know, so the member kept running with a log that refused every write. It now exits. |
| A group stalled on a full member | 1 in 15,000 | A segment exceeded its size by its last payload. Its compaction used the whole reserve and freed nothing. |
| A reader got zeros after an eviction | 1 in 3,000 | A client raised the service's size to one that it had seen before the file was trimmed. |
| A write did not change `st_mtime` | 1 in 15,000 | The limit for write timestamps fell with the wall clock. |
| Compaction still stalled | 1 in 300 of one scenario | I had kept segments as large as the reserve, which left no margin. They are now at most half of it. |
| A size missed a returned write | 1 in 117,000 | A former exclusive holder writes without a lease at once, while a waiting open can still have `Range`. The size query then asked only the holders of claims. |
| A client could not start | 1 in 25,000 | Its first session was evicted before the reply arrived. It now opens another. |

## The long runs

| Run | Seeds | Failures | Stalls on a corrupt tail | Checks of reads and sizes | Other |
|---|---|---|---|---|---|
| First | 100,725 | 25 | 13 | 4 | 8 |
| After its fixes | 103,200 | 12 | 7 | 5 | 0 |
| With the restored 8 MiB pool, Raft bit flips, domains and buffered shared writes | 30,720 and 13,152 directed | 38 | 0 | 26 | 12 |
| After its fixes | 100,480 and 16,384 directed | 6 | 0 | 2 | 4 |

The second run's causes are gone: a coordinator with a corrupt tail counts as lost, a degraded read must be final, and no
eviction is forced. See [replication-protocol.md](replication-protocol.md).

Fourteen of the third run's 38 were faults of the checks: ten holes after a documented loss of an unsaved shared write,
two blocks of a buffered shared write that arrived out of order, and two scenarios that waited on a pool that was really full.

In seed 16313 of the last run, a client has seen the size of a shared write that all members then lose. Its
truncation removes nothing at the service, so it issues no generation, and the client kept the larger size. Issuing one for
every truncation of a shared file would cost a round to all groups for each rank's `O_TRUNC`. Letting the writer's report
of the loss issue it is probably cheaper. Neither is built. The client now forgets that size at its own truncation, and
still keeps it otherwise.

## Wrong guesses

- For the stall on a full member, I took the small reserve for an artifact of scaling down, and gave the simulator a
  larger one. The same hang then appeared with real processes and 256 MiB servers. The fix belonged in the primaries,
  which now never send a member more than it can store, and the simulator's override is gone.
- My first block repair filled the superseded block with zeros, and passed the seed. But a repair swaps the bytes under a
  read that already holds the extent, so that read could have returned the zeros. No seed showed it; reading the store did.
- I expected complete members plus former members to number at least three. A former member that rejoins is neither, and
  still has its data. Requiring only one former member was too weak: it accepted a map service that kept only the first.
  The simulator now searches the synced contents of the holders' disks for saved bytes, which fails for that mutant in 15
  of 30 seeds.
- I capped the workloads so that they fit in a small pool. They can really fill 8 MiB,
  and a migration to a full server then rightly waits. The simulated operator now enlarges a server whose data
  exceeds the guaranteed part of its capacity for 120 s. See also [space-admission.md](space-admission.md).
- I expected full linearizability with fewer than three servers. One member cannot know whether the others received its
  last record, so a degraded read can show a write that the next one misses. It is a documented limit, and the check no
  longer infers an order from such reads.
- Other false alarms were mine too: a growing `ftruncate` is saved only at the next sync; the observer's own requests
  were counted as the clients'; a small pool can fill without any fault; and a file whose writer has crashed needs three
  servers before it can be opened, so the final two losses wait for that eviction.
- I took a process's growth of 3 MB per seed for a leak. heaptrack finds 3 KB after five seeds, and nothing refers to a
  world after its run. The resident size follows the largest seed so far, and 40 seeds on one thread end at 238 MB.
- The three seeds in which an evicted client answered from its cache were first accepted as a limit. That left a stale
  read behind a default command. `client evict` now refuses renewals and lets the session time out, and only `--force`
  had the limit. That option is gone too.

## The last two long runs

At 23bae0f, 6 of 116,864 seeds failed. After their fixes, none of 118,144 did at 14f48fd.

| Scenario and seed | Failure | State |
|---|---|---|
| `random_faults` 16313 | After all members of a group lost a shared write, a client keeps the size that it saw, even after its own truncation, and reads zeros | Fixed for the client's own truncation, and the seed passes. [guarantees.md](../../docs/users/guarantees.md#2-reads-are-current-and-blocks-do-not-mix) states what remains |
| `overwrites_in_a_small_pool` 781 | A size misses a write that has returned | Fixed. `size_during_a_lease_handover` fails without the fix |
| `overwrites_in_a_small_pool` 534 and 937, `random_faults` 59808 | Compaction stalls on a full server whose segments are an eighth of its capacity | Fixed. Seeds 0 to 959 of that scenario pass with the fix |
| `full_pool` 264 | A server keeps a deleted file until its next scan for orphans, and the check did not wait for that | The check waits, and the seed passes |

A clean run is no proof. At that commit, an eviction could still cut a file under another client's saved writes, which
the test on real processes then showed ([fault-test.md](fault-test.md)).

## Why no seed found the eviction that cut saved writes

It needs five things. An `Exclusive` holder gets a recall. An open for writing and then one for reading arrive before it
answers. The second writer crashes before it returns its `Range` lease. The holder extends the file, and commits nothing
until the eviction. Nobody rewrites those bytes before they are read.

My first guess was that the opens never coincided. They did: the old workloads reach the revocation that 9507fca added in
103 of 1,000 seeds. I did not count the later steps separately; by reading, they are what was missing. A crash had to hit
one of several clients within some 20 ms. A session synced within a second or so, and an eviction takes 5 to 60 s. And
the files had at most five blocks and were soon at their full size, so that a cut to the committed size removed nothing.
The files that do grow, the streams and appends, were only ever opened for writing.

| Workload and fault, with the revocation disabled | `interrupted_opens` | `random_faults` |
|---|---|---|
| Growing files. Independent actors wake on a write and open the file. The fault hits any client, several times per second in the scenario | 0 of 100 seeds fail | 0 of 600 |
| One actor starts all programs of a file, and keeps the first open until the eviction. The fault hits the opening writer, one at a time | 18 of 100 | 20 of 3,000 |

The first attempt looked right and found nothing. Most actors were idle when the file was announced, and frequent crashes
also hit the writer that had to survive. Only the disabled safeguard showed that; a new workload needs such a test.
With the safeguard, the new workload found no further bug in 5,500 seeds.

## The runs with the new workloads

| Commit | Random and directed seeds | Failures |
|---|---|---|
| 118aaf7 | 20,000 and 8,216 | Compaction had no room after a restart ([space-admission.md](space-admission.md)). A write whose predecessor was lost to `ENOSPC` got `EIO` |
| 20a4188 | 50,000 and 7,520 | A modification time went back after `discard-lost-data` ([data-loss.md](data-loss.md)) |
| 3e04227 | 16,000 and 3,008 | None |
| c7ed2e2 | 100,000 and 15,040 | None. One slow machine did not finish its last 10 seeds, which then ran on another |

Each failure is fixed, with a test that does not depend on its seed.
