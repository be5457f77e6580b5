# A group had no complete member during overlapping changes

**Found by** the simulator: 2 of 100 seeds of `overlapping_changes` failed with "has no complete member".

In the one seed that was examined, three former members still had all data. The cause is unknown, no fix was tried, and it was not
shown on real processes. It has no expected-failure test, because each change of the code changes which seeds fail.
