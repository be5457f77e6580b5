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

## Wrong clocks

The first version measured ages by the leader's wall clock, so a jump forward by the period removed every closed file. The plan was to take the time that a
majority has reached. That covers only half of the problem: a leader that is *behind* stamps files, reads and rules with old times, and they are due as soon
as the time is right again. The options were compared on paper.

| Question | Option | Result |
|---|---|---|
| Which time? | Compare with `CLOCK_BOOTTIME` | It misses a member that starts with a wrong clock |
| | The time that a majority has reached | Two wrong members of three remove everything, and it says nothing about the stamps |
| | The lowest of all answers, if a majority answers and all are within an hour. Otherwise no purge | Chosen. One right clock suffices. One wrong clock suspends purges, which is reported |
| Who checks it? | The leader, before it proposes | The command's own time could jump in between |
| | The state stores the confirmed time, and a removal uses no other | Chosen. It costs one commit in 10 minutes, and none without a policy |
| Finding a clock that was behind | Only the periodic comparison | It misses a step back that returns between two of them |
| | Also compare each command's time with the confirmed one, in the state | Chosen. A new leader asks a majority before it serves, because after an outage a stale clock is still later than the confirmed time |
| Its stamps | Start all periods again | A daily disagreement would stop the purge for good |
| | Treat every gap between two confirmations as suspect | So would monthly maintenance |
| | Store the range from the lowest time in use to the next agreement. A time in it counts as its end | Chosen. The range starts a day earlier, because a read leaves a recent access time unchanged |

A client that has adopted the time of a leader that is behind finds no access time outdated. It reports no read, so no command shows the wrong time. Sessions
therefore never get a time below the confirmed one, less the permitted hour.

A jump forward of all clocks cannot be told from time that has passed, since an outage leaves no monotonic clock to compare with.

## Expired files that a purge has kept

One test's purge once kept two expired files. It was not reproduced, and the code has two causes for that if days are skipped just after a `close`. A file is
open until its mount's release is committed, which follows `close` in the background. And between that release and the end of the client's inode, a report counts
the file as open without a handle, and so as read. Both only keep a file that was in use within the last seconds.
