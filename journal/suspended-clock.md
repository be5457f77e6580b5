# A client whose clock stands still uses its leases after its eviction

**Found by** reading the code. It has not been reproduced on a suspended machine.

**Cause.** A session's validity is measured on `CLOCK_BOOTTIME`, which some hypervisors stop while a guest is suspended.

**Partial fix.** The validity also ends on the wall clock, which a guest agent or NTP corrects after such a suspension. A step of
the wall clock only costs a renewal.

**Why no complete fix keeps leases.** If all clocks of a machine stand still, its state after the suspension is the same as
without one, so no local check can differ. Only a request for each cached read would detect it. Such a client learns of its
eviction with the reply to its next poll, or that poll's timeout, and it can never write.

**Test.** `wall_clock_ends_the_validity_while_the_boot_time_stands_still`, a unit test of the session's clock. The regression
case `frozen_machine_maps_old_pages` is an expected failure: a program that resumes before the mount and its page guard reads
old mapped pages.

**Cost.** One more clock reading for each use of a lease. Not measured.
