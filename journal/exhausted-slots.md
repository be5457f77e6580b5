# Waiting mutations used up a session's slots

**Found by** an independent model tester.

**Symptoms.** Two clients with more than 1,024 creates in flight deadlocked on each other's
[removal leases](deferred-removals.md). And 520 opens of one file, which waited for a paused mount, delayed the open of an
unrelated file by 24.7 s.

**Cause.** A mutation keeps its slot while the leader holds it for another client. The requests that end such a wait needed
the same slots. All opens, and the upgrades of leases, shared 512 permits.

**Fix.** `session/slot_permits.rs` divides the slots: 512 for opens, 256 for changes of names and attributes, 64 each for
upgrades and resizes, and 128 for the requests that the leader never holds (commits, closes, returns of leases, locks). At
most 16 opens, and 16 attribute changes, of one file are in flight.

Opens of 512 different files needed [a second fix](waiting-opens-block-other-opens.md).

**Tests.** The unit tests of `slot_permits.rs`, `progress::clients_with_more_mutations_than_slots_do_not_block_each_other`,
and the regression case `blocked_opens`.

**Cost.** A client has at most 256 changes of names in flight instead of 1,024. Not measured.
