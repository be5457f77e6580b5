# Owners of state, and directories

**Problem.** Files split `impl` blocks, not state. `raft::Member` had 66 methods in 12 files, in an import cycle of 14. Its recovery was five
separately locked fields, whose order of reading mattered. The rules for "enough servers have answered" stood in four files of three crates, and
nothing checked that they intersect.

| Change | Result |
|---|---|
| One `Recovery` state machine without I/O, fed by a driver | One lock. `describe` holds it, which replaces the rule about the order of reading. Its verdicts have unit tests |
| A struct for each of the witness, the space, the membership, the bootstrap and incoming snapshots | Each refers only to `Member`. No import cycle in the crate has more than three files |
| `epochfs_map::quorums` | A test tries every pair of subsets in 200 random maps of seven servers |
| One `has_restore_between` | It replaces three comparisons, one of which used another threshold |
| Directories in `raft`, `storage`, `store` and `admin` | The table that grouped the storage server's files is gone |

No behaviour was meant to change, and the stored and wire schemas are the same.

**Not done.**

- A restore is still inferred from a gap in the epochs. A stored generation would have to coexist with that rule until `upgrade finish`, so it would add a mechanism.
- The map service still confirms its map apart from `Recovery`, and the model has neither.
- The four relays remain, and only the tunnel authenticates end to end.
- Counted by `use` declarations, large import cycles remain in `fuse` (53 files), `client` (31), `storage` (20), `metadata` (19 and 18) and `store` (12 and 11).
  Moving files does not break them; each needs its central struct split as `Member` was.
