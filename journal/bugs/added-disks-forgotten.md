# A server forgot its added disks, and formatted itself

**Found by** a model tester.

**Symptom.** After `disk add` and `disk drain` of the configured disk, a clean restart replaced each store with an empty one, and all data was unreadable.

**Cause.** Only rosters named added directories, and the drain erased the last roster in a configured one. Empty directories were formatted without a question.

**Fix.** The map service records each server's directories at every change, and a drain is refused until it has. A start that finds no store examines them, and runs on them. It formats only if each can be read on its old mount point. The map service refuses a new or old store that has skipped one. A drained directory keeps the file `forwarding`, because the restore of a lost map needs the servers' stores first. Release c66a8388 has left no such trace, except the owner's marker file in a directory without a label; the start is then refused with the remedy.

**Attempts.** A roster in the drained directory alone fails once that disk is removed, which is the purpose of a drain. Refusing to drain the last configured directory breaks the help's promise, and misses a swapped disk. Asking the map service at every start would delay each recovery until an election. If c66a8388 has drained the disk and it was then erased, nothing anywhere names the added one, so the upgrade steps tell the operator to list it.

**Test.** `disks/test_added_disks.py`, and `new_or_old_store_must_have_examined_the_recorded_directories`.

**Cost.** An empty server waits for the map service before it formats. A start that fails takes up to 5 s longer. A directory that was removed from the configuration must also be readable and empty before its server gets a new store, which then uses it; otherwise the server must be drained first.
