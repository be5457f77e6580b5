# The replication protocol

## Problem

The starting design fixed the safety argument: seal, tail transfer, activation, confirmed reads. It left open how the
messages carry it, and several of its clauses needed stored state or extra messages. Each was examined for whether the
promises need it. `crates/model` and the simulator check the result; the choices below were made by reasoning, and have
no measurement of the rejected option unless one is given.

## Choices

| Question | Starting design | Chosen | Why |
|---|---|---|---|
| How does a client learn that a write is durable? | It compares watermarks, and `fsync` asks each primary. | Each write gets two replies, `Acknowledged` and `Saved`. | Watermarks stay inside the servers, `fsync` sends nothing, and buffers are freed as soon as possible. The replies of one group commit leave in one socket write. |
| How do nodes get old deltas? | A bounded history, then a full map. | Each row has the revision of its last change. | There is no history to bound or trim, and a delta from any age costs one scan of the table. |
| Do servers store the map? | Yes. | No. | A restarted server must register before it may serve anyway, and then loads a map at least as new as its registration. |
| Is the seal logged? | Yes. | No. | A configuration names incarnations, so a restart seals by itself. |
| Are request bounds stored and sent with tails? | Yes: 6,000 numbers in every tail. | They are only in memory. | A delayed duplicate is older than any configuration that lacks its entry, so the epoch check refuses it. |
| What does a surviving member stage? | The whole tail. | Only what follows its own log. | The logs of one configuration are prefixes of each other. In the usual change, only the newcomer fetches data. |
| When is completeness known? | Activation clears it, and members report again. | The staging reply carries it. | No moment shows a group without a complete member, and 24,576 reports per failure among six servers disappear. |
| Who finds the longest log? | Unspecified. | The candidates ask each other. | The map service needs no position per group. |
| How do deletions reach a server that was down? | The metadata service sends batches. | Servers pull a log, and reconcile when they have missed part of it. | The metadata service needs no state per server. |
| How is a shared file's size confirmed? | Each primary confirms its groups with their members. | Every server is asked, and refuses while any of its groups is sealed. | 300 messages instead of about 33,000 at 300 servers. |

## What the design had missed

- **A write refused for lack of space can come back.** The client abandons it and may save a later write to the same
  range, while a delayed first copy is still on a broken connection. Its ID is not yet below the session's bound if
  another write is unsaved. The primary now remembers such refusals until the bound passes them.
- **Two attempts to stage one tail.** A first plan let each attempt discard what was staged before. A slow first attempt
  could then mark a tail complete whose extents the second had just discarded. Staged extents are now discarded only when
  the proposal changes, and a sealed replica freezes its durable version so that all attempts stage the same range.
- **An evicted reader and a deletion.** Deletions have no version, so a server that had not seen the eviction could
  return zeros to the evicted client. Deletion batches carry the epoch of the last eviction, and reads check the session
  again after they have selected their extents.

## Not resending refused payloads

Every epoch refuses all that clients have in their socket buffers, and a seal refuses what waits in the server. The first
guess was that this is minor: a few epochs per change, tens of megabytes per client. It was wrong. The demo's change
passes 14 epochs, and in the run below the clients sent more bytes again than the checkpoint had.

The primary now copies a refused payload of 256 KiB or more into a separate budget for 5 s, and the retry refers to it.
Keeping the original buffer was rejected without a run: it holds receive budget, and the retry can be queued behind writes
that wait for that budget.

A 3 GiB checkpoint through 4 mounts on 6 servers (tmpfs), with a drain at 1.5 s that is cancelled 1 s later; the two
binaries alternately, on a machine with a load average above 100:

| | Resent MiB | Wall seconds |
|---|---|---|
| Before | 5,312; 3,676; 5,275 | 4.5; 3.8; 4.3 |
| After | 727; 1,094; 716 | 4.1; 4.6; 4.6 |

Resent bytes fell by about 80%. Wall time did not improve on loopback, where a resend is cheap; the gain is meant for a
network that is the limit.

## A corrupt tail

Seven of 103,200 seeds ended with a group that stayed sealed. In each, the coordinator had the only copy of an unsaved
record, that copy was corrupt, a second member was erased, and the third had restarted and so could not coordinate alone.

| Option | Outcome |
|---|---|
| Transfer the record with its wrong checksums | Not built. The unreadable record would hide the saved data beneath it, and its request entry would tell the writer that it is saved |
| The coordinator drops the record | Not built. It needs a rollback of the group's tables, and a delayed attempt to stage the earlier tail could bring the request entry back |
| The map service avoids every server that has a corrupt extent | Not built. With one lost member and one undetected old disk, an unrelated corrupt extent would then discard saved writes |
| The coordinator reports this group's tail, and counts as lost in it | Chosen. It is the existing rule for the last member, and the new proposal invalidates all earlier attempts. All seven seeds pass, in 88 to 177 s of virtual time |

The report follows two checks 30 s apart, because a read error that passes must not cost acknowledged writes.

While reading the repair code I found that the status compared two counters, of which one rose with each failed attempt.
A server therefore stayed "corrupt" until its restart. It now keeps the set of unreadable extents, and retries each until
it is repaired or gone.

## Degraded reads

Two seeds returned an old value although a newer write had returned. Two members had lost the write to a power failure and
answered alone; the third came back and restored it. The checker also had an exemption for the opposite case, a write that
one degraded read returns and the next one misses. Both have one cause: a degraded reader's log is not yet the group's history.

| Option | Outcome |
|---|---|
| Keep the reader as the next coordinator | Not built. It fails when the reader does, and then either loses availability or has the same flaw |
| A read-only configuration with fewer members | Not built. Every rule that relies on three members would need a second case |
| No degraded reads after a restart | Not built. A three-server pool that loses one server in a power failure would be unreadable |
| Refuse only if the logs can differ in this file | Chosen. Logs differ only in unsaved records, and a client's lease shows that a file has none. `stat` of the other files already waited |

Both seeds pass, and the exemption is gone from the simulator.

## Eviction by the operator

Three seeds had an evicted client answer from its cache. My first fix made the command wait for the session timeout and
kept the old behaviour as `--force`, which left an exception to a promise, and an hour's wait for a timeout of one hour.
The two times need not be equal: a client now uses its leases for at most 20 s after a renewal, and a running one confirms
its eviction. `--force` is gone. The price is that cached reads and buffered writes stop after 20 s without the metadata
service, instead of 60 s. A client whose leases have run out asks for an immediate reply, so a pause costs it one round trip.

## Continuing after a loss of data

Three lost servers left some groups without any copy, and since every large file uses every group, the whole file system
then stopped for good. Emptying such a group would turn its part of each file into zeros.

| Option | Outcome |
|---|---|
| Empty the group once the operator has deleted its files | Not built. Open files without a name are not listed, and a running job can add a file between the check and the reset |
| Keep the gap for ever | Not built. Every hole in a later file would give `EIO` |
| Record the last version and the last data ID that the loss can concern | Chosen. Data IDs only increase, so later files are unaffected, and no step depends on the namespace |

My first plan covered the gaps as soon as a member saw the record. Another member could then copy that coverage before it
had seen the record itself, and return zeros. The gaps now end only in a later configuration.
