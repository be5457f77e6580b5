# Hung servers and failed disks counted as copies

Found by a model tester.

**Symptom.** `ok-to-stop` and `remove --lost` approved the two servers with the last readable copies, while the third hung, was
cut off, or had a disk that took 8 s to fail each read. A drain finished with two copies beside a failed disk. A drain that a hung
server made impossible was accepted, and `status` showed no migration.

**Cause.** Each check had its own test, most of them only `down_since`. A failed disk changed nothing in a running configuration,
and its payloads counted as missing only after a read of each had failed.

**Fix.** All checks use `Server::is_reachable` and `CopyCondition`. A server finds the groups of a failed disk in its index, without
a read, and withdraws its completeness in them, so the release rule keeps the former members. Its heartbeats carry the bytes of
such disks, which covers its former groups and its fragments. A migration is incomplete while a draining server is a member.
The hung server itself, or the one with the failed disk, may still be stopped.
The new scenario then found that `locate --damaged` counted the fragments of a hung server, which answers from its index.

**Tests.** `disks/test_unusable_copies_do_not_count.py`, `state/tests/copies.rs`, and the scenario `approvals_beside_a_hung_server`
without `UnreachableCopies`.

**Cost.** A drain waits for the repair of a member's failed disk. While that disk has data, its server scans its index for at most a fifth of the time.

**A related report was no bug.** `fragments_missing` after a congested checkpoint named no cause, although `verify` later found all
fragments. Their holders were excluded as unreachable, so the data did tolerate fewer outages. The diagnosis now names those servers.
