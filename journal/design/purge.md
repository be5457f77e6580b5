# Purge

## Problem

A scratch file system needs the removal of unused files, and a wrong removal loses data. Clients read from caches and open files without a commit, and report
those reads up to a second later, so `cat` followed by `purge` would have removed the file.

## Options

All were compared on paper; only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Unreported reads | Wait a few seconds between the listing and the removal | A paused mount, or an election, exceeds any wait |
| | Every session reports, or is evicted, first | Chosen. Each leader does its own round. A round serves the removals of the next 10 s |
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

A wall clock that jumps forward by the period on the metadata leader makes every closed file due. Nothing guards against that yet, which breaks the promise about
clock jumps. A comparison with `CLOCK_BOOTTIME` would miss a member that starts with a wrong clock. The planned fix takes the time that a majority of the
members has reached, and needs a request for it.
