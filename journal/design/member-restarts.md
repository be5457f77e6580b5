# Restarts of a service with old disks

## Problem

Two members with old disks and two lagging ones started 12 s before the only current member. After 5.4 s, a bare majority
ended each one's survey. They elected a leader, saved files vanished, and the epoch fell from 24 to 18. The timeout rested on
a wrong argument: that a missing member counts as one of two failures. A member that is merely late has lost nothing.
The simulator shared the assumption. It allowed one old disk for each service, and no other fault at that time.

## Rule

An entry can be lost only if a majority consists of missing members and old disks. A member waits while

    silent + emptied + min(unverified, 2 - emptied) >= majority

and at least one voter is silent. A member is verified if it has finished its own recovery, or has a valid shutdown record.
After a power loss, one missing member of five therefore blocks the service. The four disks look the same as in the
failure above, so no rule can both continue and be safe.

## Shutdown records

A backup is usually taken from a stopped node, so an old copy often has a shutdown record.

| Option | Outcome |
|---|---|
| Trust every record | Loses entries: the test with `MemberIncarnation` disabled fails at its first seed |
| Require equal positions in the records | Not built. Members stop one after another while entries commit, so most shutdowns would need an operator |
| Require similar wall times | Not built. It rejects a member that was stopped for maintenance, and accepts a copy from a minute ago |
| Members store each other's incarnation numbers | Chosen. Any member that has run with the copied one since exposes the record |
| The record contains its file's inode number and creation time | Chosen too. It exposes `cp` and `rsync` without a witness |

One case remains: a block-level snapshot of a stopped member, restored while every member that has run with it since is
missing. Every byte that the survey can reach then equals that of a clean shutdown with two members missing, which must
continue. Only a witness outside the service could tell them apart.

A restarted member now also adopts the others' fences. From reading: a second old disk could forget the fence that the
first had requested.

## Continuing without a member

The missing member can return with a longer log, or with a higher term.

- It could win an election and undo what was saved since. The continuing members therefore skip 2^20 terms.
- openraft takes every index up to a follower's commit index as matching, so a member that has applied a lost entry
  would keep a different state without an error. The member now compares the leader's log IDs with its committed one, and
  exits at a conflict. Erasing its state automatically would destroy the only copy of the lost changes.
