# A purge trusted wall clocks

**Found by** a model tester. The clock that is ahead was a known issue.

**Symptom.** A leader whose clock was ahead by the period removed every closed file. One whose clock was behind stamped new files with old times, and its
successor removed them seconds after their `fsync`.

**Cause.** An age was the difference between two readings of wall clocks, often of different machines.

**Fix.** Each command carries the elapsed time: the state's value at the start of the leader's term, plus that leader's `CLOCK_BOOTTIME` since. Uses, rules
and arrivals are stamped with it. A period must pass in that time and on the wall clock, so a jump of either kind of clock alone removes nothing.
Version 4 has no such stamps. A new leader therefore purges nothing before `upgrade finish`, at which the elapsed time and all stamps start at 0.

**Failed attempt.** The members compared their wall clocks, suspended purges while they differed by an hour, and stored the ranges of times that a wrong clock
could have stamped. That took about 280 lines, and still removed files if a majority was ahead. Its assumption that an outage leaves no monotonic clock was
right but irrelevant: an outage need not count.

**Test.** `commands/test_purge.py`, `no_clock_shortens_a_period`, `upgrade_starts_each_period_again`, and the scenario `purge_with_wrong_clocks` without `ElapsedTimeAge`.

**Cost.** Outages do not count toward a period, and each period starts again at `upgrade finish`. An idle leader commits once a minute while a rule exists.
A test that skips days must also advance the members' `CLOCK_BOOTTIME`.
