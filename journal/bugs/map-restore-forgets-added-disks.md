# A server replaced its store after a restore of an older map backup

**Found by** a model tester.

**Symptom.** A server's configured disk was drained and erased after `disk add`. The server was down during `restore map` of a backup from
before the addition, and then started with an empty store beside its added disk.

**Cause.** Only the map service's own record named the added disk, and the restore took that record from the backup.

**Fix.** From feature version 5, the server's row of the map has a checksum of its directories' names. The restore takes the rows from the
storage servers, so a mismatch exposes an outdated record. The leader then refuses a new or old store, unless that has examined exactly
those directories, and names the remedy. The restore also resets the sequence number of a record from an earlier incarnation, which
would have hidden later additions.

**Rejected.** The names themselves would find the store without the operator, but every client receives every row. Refusing each empty
server after a restore would block the ordinary replacement of a disk.

**Tests.** `disks/test_restore_map_beside_added_disks.py`, and `new_store_is_refused_if_the_backup_lacks_an_added_directory`.

**Cost.** Up to 5 bytes per server in the map. The refused start has formatted the empty directories, so the operator empties them again. A disk
that was added before `upgrade finish` is covered only from the server's next start or change of disks.
