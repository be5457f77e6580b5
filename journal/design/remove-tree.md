# Removing a tree in one commit

## Problem

`rm -r` of a checkpoint of 768,000 files took 25 minutes, longer than the interval of the checkpoints. Each `unlink` is a commit under the kernel's lock of
the directory. Deferred unlinks were faster, and gave wrong answers (`../deferred-removals.md`).

## Design

```text
command              leader
check pages  ------> walks the tree with the caller's identity
RemoveTree   ------> commits: the entry is removed, and the root joins the detached trees
recall       ------> ends the leases on the tree's directories
returns              counts the bytes, and commits one SweepTree per 256 entries
```

One scan serves the check, the count and the sweep. Its cursor is a directory and a cookie, because a directory records its parent and its name. The
sweep's cursor is replicated, and is part of a backup.

## Options

| Question | Option | Result |
|---|---|---|
| What do processes inside the tree see? | The directories stay usable until the sweep reaches them | A job with its working directory there could write and `fsync` a file, or move one in, after the command had returned, and lose it. Rejected |
| | Mark each directory in the commit | It needs an index of subdirectories, and the commit grows with the tree |
| | Find the ancestors of each directory that a request uses | Chosen. It costs nothing while no tree is detached, and one cached lookup otherwise |
| Permissions | Check only the root | It removes other users' files that `rm -r` could not |
| | Check the whole tree in the commit | It blocks the service for seconds |
| | Check before, only | Another user can add a protected entry between the check and the commit |
| | Check before, and again in the sweep | Chosen. The first gives a clean refusal; the second is exact, because the tree no longer changes. What it leaves returns, as after `rm -r` |
| Leases | A recall before each commit of the sweep | Not needed: no lease is granted on a detached directory, so one recall per leader is enough |
| Backups | Leave the tree out | The backup reads rows in the order of their keys, and would have to find each file's directory. It has the tree's record instead |
| The bytes that wait | Totals in each directory | Every commit of a size would change all ancestors. The leader counts instead, 64 times as fast as it sweeps |

The check skips the files of a directory that has no subdirectory, if its mode settles all of them. A checkpoint in one directory thus needs one request.

## Results

My first check read each entry's inode to find the subdirectories. With one subdirectory beside 768,000 files it took 4.2 s, in a build with debug assertions.
Entries now say whether they are files, and a release build takes 0.62 s. The two changes were not measured apart. An index of subdirectories would make the
check independent of the files, but needs a row per directory and a scan at the upgrade.

The sweep removes about 27,000 entries per second, with one commit in flight and a pause of 1 ms after each. Its effect on a concurrent checkpoint was not measured.
