# A crash undid `unlink` calls that had returned

**Found by** the design review of the removal leases (the undone calls), and by independent model testers (the hangs).

**Symptoms**
- After the removal of 200 files and a `SIGKILL` of the mount, 45 existed again.
- A mount that died during a series of removals blocked that directory until its eviction. One lookup below it then
  blocked its ancestors on another mount for 57 s, because the kernel holds the parent's lock during a lookup.
- Two library clients that each created 2,000 files in the other's removal directory deadlocked. The creates held all
  1,024 slots, and the return of the lease needed one.

**Cause.** Under a removal lease, `unlink` returned before its commit. The lease could not expire, because only its holder
knew the removals.

**Fix.** Clients no longer take removal leases: every `unlink` is one commit. The service still grants and enforces them for
mounts of feature version 2, which keep these defects until they are remounted. The simulator's clients no longer exercise
that code; the unit tests of the lease table and of the state do. The exhaustion of slots has its own
[fix](../bugs/abandoned-calls.md#waiting-mutations-used-up-a-sessions-slots).

**Tests.** `directory_leases::removals_survive_the_crash_of_their_mount`. The simulator's directory workload no longer
excuses an undone removal, and `paused_directory_lease_holders` requires that a listing does not wait for the paused client.
Without deferred removals, a grant can follow the reply to a later mutation only if its call is polled late, which the
workloads never do. The scenario `grant_after_an_own_removal` does, and fails in 6 of 6 seeds without `OutdatedGrantCheck`.

**The request bound.** `directory_leases` required fewer than N requests for listing and removing N files. No fix can keep that
bound: an `unlink` that survives its mount's crash has left the mount before it returns, and the test's next one starts only then.
That makes N requests. The kernel then checks the directory's permissions for the next `unlink`, and the removal has ended
the mount's lease, so a query follows. Only the removal lease could answer it locally. The listing keeps the bound of N, and
the whole test has 3N: up to N for the listing, and 2N for the removals.

**Cost.** Removing 400 files took 807 metadata requests instead of fewer than 400 with the listing: a commit, and a read of the
directory's times, for each. With all fixes of that time, `rm -r` on one machine fell from 4,440 to 512 files per second
([method](../../docs/users/performance.md#compared-with-the-previous-release)).
