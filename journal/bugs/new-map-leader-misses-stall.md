# A new map leader approved a removal that left only a hung copy

**Found by** a model tester.

**Symptom.** `server remove --lost` was refused because the last other copy was on a hung disk. Issued during an election, it succeeded.

**Cause.** Stalls are only in the leader's failure detector, which is empty until the first heartbeats arrive.

**Fix.** A change that declares a loss waits until a new leader's detector has either heard from each server or lists it as silent. The copies
of silent servers then do not count, and a refusal because of them is transient.

**Tests.** `test_removal_needs_a_copy_that_does_not_hang` repeats the command during an election, and `removal_waits_for_a_stalled_holder`
covers a silent holder.

**Cost.** `remove --lost` waits for up to a second after an election.
