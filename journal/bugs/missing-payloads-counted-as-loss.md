# `discard-lost-data` destroyed intact files, and a restore returned zeros

Found by a model tester.

**Symptom.** Three members of a group started without one disk each. `status` said that no copy was left, and recommended
`discard-lost-data`, which made 300 of 300 files with two or three valid copies unreadable. A namespace restore in that state
skipped the group's check, and brought 80 deleted files back as zeros.

**Cause.** One flag, `is_complete`, meant both "covers every version" and "has every payload". The map took a member that had ceased
to be complete for one with an old disk, removed it from all holder sets, and took an empty set as proof of a loss.
Two more paths led to a false loss:

- Beyond 16 sets, `CopyHistory` intersects them, which can give an empty set although every range has a holder.
- The commands counted the fragments of an unmounted disk as lost, because their holder reports them as corrupt.

**Fix.** A member without gaps that lacks payloads reports itself as *partial*, at staging and in a running configuration. It stays
a holder, and the blocks that no holder has are reported per file. The holder sets come from the row's exact past ranges.
Discards and restores ask the members of a supposedly lost group, and wait while one has no gaps. Data of a failed disk is
*unknown* until an operator retires the disk. `copies.rs` of the map service has the definitions.

**Rejected.** Calling a partial member complete, and blocking releases by a flag per server: an activation can precede the first
heartbeat, and one unrepairable block would stop the releases of all groups of its server.

**Tests.** `disks/test_missing_disks_are_no_loss.py`, `state/tests/copies.rs`, and the scenario `dead_disks_in_three_servers`
without `PartialHolders`.

**Cost.** New fields in three messages. A restore is refused while a coded extent needs a failed disk that is not retired.
