# Purge

## Problem

A scratch file system needs the removal of unused files, and a wrong removal loses data. Clients read from caches and open files without a commit, and report
those reads up to a second later, so `cat` followed by `purge` would have removed the file.

## Options

All were compared on paper; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Unreported reads | Wait a few seconds between the listing and the removal | A paused mount, or an election, exceeds any wait |
| | Every session reports, or is evicted, first | Chosen at first, and replaced; see below |
| Finding old files | An index by time | A row per file, and a change at each use, also without any policy |
| | A paced scan of the trees that have a rule | Chosen. It reads no file's inode while no period can have passed |
| The log | Lines in the leader's log | A crash after the commit loses them, and users cannot read them |
| | Rows, written by the same commit | Chosen. The command lists what it has removed from them |
| The command's cursor | A position in the whole tree | A removed directory invalidates it, and the mount would have to check each path's permissions |
| | One query per directory, by its path | Chosen. The kernel checks the path |
| Who sets it? | Only root | Users could not clean their own trees |
| | The owner too, in one shared setting | An owner could turn root's purge off, or remove the files of others |
| | A second rule for the owner's files | Chosen |

## Cases that would have removed files early

- A new or shortened period would apply to the whole past. Each change records its time.
- `mv` of an old tree into the scratch directory changes no file's times. The move records its time in the directory.
- A restore brings back old access times. It records its time in each directory that has a rule.

## Evidence of use

The first version measured ages by the leader's wall clock and took reads from access times, which it collected from every session before a removal.
Both lost files. See [wrong clocks](../bugs/purge-trusts-wall-clocks.md) and [unreported reads](../bugs/purge-misses-reads.md) for what replaced them.

## Expired files that a purge has kept

One test's purge once kept two expired files. It was not reproduced, and the code had two causes for that if days are skipped just after a `close`. A file is
open until its mount's release is committed, which follows `close` in the background; the tests now wait for that. And between that release and the end of the
client's inode, the collection counted the file as open without a handle, and so as read. The collection is gone.
