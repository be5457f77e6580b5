# A restore did not fence the lost namespace

Independent model testers found these. The cases are in `tests/regressions/restore/`.

| Case | How it showed | Cause |
|---|---|---|
| `restore_does_not_fence_old_sessions` | Resumed mounts overwrote data that was saved after the restore | The lost sessions never entered the map's `ended_sessions` |
| `second_restore_repeats_ids` | New files showed other files' bytes in their holes, and `fsync` hung | Each restore of one backup computed the same first ID and generation |
| `second_restore_deletes_data` | The files of a newer backup were deleted without `release-data` | Their IDs were issued again, and then had no inode |

## Fix

The first part of a restore sets the inode, data and session counters to one base: 2^44 above the clock's value, the backup's
counter and the map's last ended session. The map then ends the sessions from 0 to the base, in a new epoch. That range is
also the record from which the next restore takes its base, and by which a replaced namespace recognizes itself.

`ended_sessions` exists in every feature version, so this works before `upgrade finish`, and servers of earlier releases
enforce it. The base is committed before the map's change, which makes a repeated or delayed fence harmless.

| Rejected | Why |
|---|---|
| The highest ID in the servers' survey | It misses servers that are down, and reserved IDs |
| A fence when an empty service is formatted | A second service that starts by mistake would evict the real one's clients |
| A fence before the first part | A restore that is refused would have evicted everyone |

## Cost

A restore needs the map service, and this release on its leader and on every metadata member. Those members cannot return to
an earlier release afterwards, because their logs have new kinds of changes.
