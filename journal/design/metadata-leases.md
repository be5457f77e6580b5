# Metadata: leases per handle, slots, and IDs after a restore

These decisions were made by reasoning and checked by the state machine's property tests. None has a measured
alternative.

## Leases

A recall can overtake the reply that grants the lease, and a client that opens by name does not know the inode yet.

| Option | Outcome |
|---|---|
| The open fails while a lease conflicts, and the leader retries it | Rejected. The holder can take the lease again first, and thousands of openers each need several commits |
| One lease per client and file, with a version | Rejected. A delayed reply can bring back a lease after the client has dropped the file's state. Two readers that both reopen for writing wait for each other |
| One lease per handle. The open is always applied, and only its reply waits | Chosen. An open is one commit, and a recall names the request whose reply the client must process first |

Recalls are not replicated: a new leader derives them from the handles.

## Exactly once

A window of request IDs lets one open that waits 60 s for an eviction block every later request of its client. Slots, as
in NFSv4.1, bound the state in the same way without that.

## Locks

Waiters that poll, or that all wake at a release, need a quadratic number of commits. The queue is replicated instead,
and a release grants the next requests in the same commit.

## Modification time

Taking the time at the commit changes it at `close`, and overrides a later `utimensat` from another client. Clients timestamp
writes with an estimate of the service's clock, and the open file remembers when its time was last set.

## IDs after the loss of the service

A reformatted service that counted from 1 would show old contents in new files, and report live contents as deleted. A
random prefix would break the rule that a file's new data ID is higher than its old one. The counters therefore start at
a value derived from the clock, and a restore also stays 2^40 above the backup. The cost is 7-byte IDs in every row.
