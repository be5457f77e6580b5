# One previous release

## Problem

Release `5a3ec60` could run beside both earlier ones. That took about 50 comparisons with versions 1 to 3 in 11 crates, 94
versioned fields, fallbacks for leaders that lack a method, and the leader's side of removal leases, which no client took
any more. Testing it needed builds of two old releases. Version 4 would have added a third.

## What a stopped cluster of version 1 or 2 runs at

| Option | Result |
|---|---|
| Its stored version, until `upgrade finish` | Nearly every comparison stays, because the old encoding drops what the new code writes |
| Nothing works before `upgrade finish` | That command needs leaders, registered servers and the list of clients, so the same paths need their checks |
| **The first change raises it to 3** | One line in the map's `commit_change`, and one proposal of a new metadata leader. No older program can connect anyway |

Raising it to 4 at once was rejected: a leader cannot tell a stopped cluster from a rolling upgrade of `5a3ec60` whose own
upgrade is unfinished, and would lock its nodes out. In that case, a new storage server or mount sees a version below 3
from an old leader, exits with the remedy, and can start with the old release again.

The change removed 58 attributes of wire fields, and 435 lines net. Four comparisons stay in the metadata log's replay.

## Keeping released encodings unchanged

| Option | Result |
|---|---|
| A frozen copy of each stored type, with `From` migrations | 44 protocol types are stored, and version 4 was changing many of them. It would not have covered the wire. Not built |
| Example values with expected bytes | They cover only the variants that somebody wrote down |
| `serde-reflection` | It identifies types by name, so it cannot trace two kinds of `Result`. Not tried |
| **A tracing deserializer, keyed by `type_name`** | About 220 lines. It visits every variant, and its layouts showed which attributes were wire-only |

The tracer first invented increasing integers, which ranges need. openraft refuses a membership whose IDs do not match, so
it now retries with equal ones.

Equal layouts do not mean equal effects. During an upgrade, members of both releases apply one log, and a new rule without
a version check makes their rows diverge silently. A generator therefore ran inside `5a3ec60`, and recorded random commands
with a checksum of all rows after each. With ACLs, access times and leases on demand, 750,000 commands gave equal rows.
The first 6,000 are the fixture.

Old data is tested from archives of whole killed clusters, about 100 KB each. The extracted directories count as copies,
which a cluster accepts when all nodes return. The run that wrote each archive also passed on the original directories.

## Found on the way

- A follower refused to forward a request whose version differed from that of its connection to the leader, so older
  mounts lost forwarding during an upgrade. The request now keeps its own version.
- `upgrade finish` missed an evicted, idle mount. One of `5a3ec60` reconnects within 3 s, so the command checks twice, 5 s
  apart. A mount that is also paused stays invisible; it gets errors, and loses nothing more than its eviction did.
