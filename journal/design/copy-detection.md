# Only positive evidence marks a directory as a copy

## Problem

The map service counts a copied directory as one of the two tolerated failures. A false positive is therefore a third
failure. Seeds 650887 and 659506 showed one: a single read error of the file `map` counted as a copy, two real failures
followed, and `status` advised `discard-lost-data`, which would have erased the intact member. One changed bit in that file's
unchecked header had the same effect. So had a backward clock step, through the test `mtime < btime` of the journal.
The simulator's files had no identities, so it ran none of the four detectors.

## Options

| Option | Outcome |
|---|---|
| Fall back to the journal's timestamps if `map` is unreadable | Fixed both seeds. Rejected: it keeps the changed bit and the clock step |
| Also require `mtime < ctime` | Not built. A `chown` after a clock step still passes as a copy |
| A checksum in the header of `map` | Not built. Format 3 fixes that header, and `rsync` skips the file if it has not changed |
| No detector, only the operator's flag | Rejected: the routine flag would accept losses that can be known |
| **One record with a checksum, of the files that every commit changes** | Chosen |

`IdentityRecord` combines the inode numbers and creation times of named files. The checksum covers the names too, so a
record of an earlier journal file proves nothing. A Raft member names its three log files, and a store its last journal
file, which costs one sync for each new journal file. The first 16 bytes equal format 3's `raft-identity`, so a rollback
works. `rsync` without `--times` is now detected, which the timestamps missed.

The Raft shutdown record still holds its own identity. It must prove an original, so there the lack of evidence is safe.

## What is no longer detected

A missing or damaged record, as in a directory that format 3 has last used, and a copy whose store starts another journal
file and crashes before it registers. A marker file would close the second gap. It was left out, because
[skipping a log](skipped-logs.md) needs a flag in any case.

## Wrong guess

The first scenario for `CopyDetection` blocked the servers' heartbeats while it took the copies. None of 400 seeds failed without the
safeguard. Blocked messages arrive after the link heals, so the map service probably learned the true positions. With that
service powered off instead, 3 of 3 seeds fail.
