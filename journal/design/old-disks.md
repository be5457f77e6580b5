# Old disks and directories of storage servers

## The problems

1. Two servers restarted with copies of their disks from just before a saved overwrite, and the intact third member
   started 3 s later. The file read as its old content, `status` was `ok`, and `verify` passed. Two restarted members
   were enough to coordinate, and the map service records log positions only every 2 s, so both passed as current.
2. A server restarted with an old copy of its second directory. The journal is in the first, so the server claimed
   every record. After two further losses, 10 of 20 saved files gave `EIO`.

The simulator and the model found neither, because both were written to the same assumption as the code: at most one
undetected old disk, and all directories of a server from one time.

## Which members may coordinate

| Option | Outcome |
|---|---|
| Record positions more often | Rejected: it narrows the window and cannot close it |
| Record a position for each save | Rejected: it puts a Raft commit of the map service into every `fsync` |
| Always wait for all three restarted members | Safe, but a planned restart with one dead machine would need an operator |
| Send the position to the map service at shutdown | Rejected: in a shutdown of everything, the map service may stop first |
| Close the store with a marker record | Chosen, together with waiting |

The marker needs no other node. It is the last record of an incarnation, so a disk that has it has everything that this
incarnation stored, even if it is a copy. Configurations name incarnations, so the marker of an earlier one proves nothing.

A member that is known to have an old or replaced disk is one of the two tolerated failures, and is not awaited. Before,
two empty disks after a power loss needed `remove --lost`. Detecting old disks is now needed only for availability, so
the model's rule for it was removed: the rule that replaces `two-candidates` is safe without it.

`server continue-without` stores no state of its own. It writes proposals whose candidates are the members that are up,
and a proposal's candidates stay eligible while their incarnations run. A flag on the server was the first idea. It would
have covered later crashes too, and could not have been stored at feature version 1.

Two consequences were not obvious at first:

- If the operator's risk comes true, the returning member has reclaimed what the abandoned writes superseded. It would
  return zeros where the others return older data. Former members therefore learn the coordinator's log end.
- Two old directories can both lack the payload of one unsaved record. With one remembered corrupt tail, the two would
  be elected in turn for ever. The map service now remembers two.

Discarding the diverged copy is possible only if another member is complete. With two incomplete members on old disks, the
returning member was the source of backfill, and an overwritten 1 MiB file read as zeros. Only the last option was built.

| Option | Outcome |
|---|---|
| Always discard the diverged copy | Destroys the last copy of the group's other files |
| Record a data loss, so that holes give `EIO` | Fails reads of intact sparse files, and gives up writes that still exist |
| Refuse the command for incomplete members | The map does not know what an old disk covers; only staging shows that |
| Activate no continuation without a complete member | Chosen: the group is read-only until the skipped member returns or is lost |

This needs one flag in the group's record, and so feature version 2.

## Finding an old directory

These options were compared by reasoning; only the last was built, and its cost was not measured.

| Option | Outcome |
|---|---|
| Compare file lengths | Misses reused segments. Kept as an additional check, and for stores without watermarks |
| Verify the last payload of each segment | Misses a snapshot that has only the later of two unsynced writes |
| Sync a position in each directory together with its segments | The same snapshot can have the position without the payload |
| Sync that position after the segments | Exact, but adds a third sequential sync to every commit |
| Write the position lazily, and verify all later payloads at the start | Exact, and no commit waits for it |

A failed verification cannot tell an old directory from a torn sector, which a power loss can cause on all three members
at once. Refusing to start, or dropping the group's copy, would then make a tolerated fault fatal. The server instead
keeps everything, repairs block by block, and is incomplete until then.

An old *first* directory needs the check too: its journal names segments that the other directories have since reused.
Compaction copies payloads without verifying them, so it would have moved a missing payload out of the segments that the
watermark lists as damaged. It now verifies payloads in those segments.
