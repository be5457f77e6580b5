# The metadata members diverged, and saved files vanished at a leader change

**Found by** a model tester.

**Symptom.** Files below a nested quota were open while the followers restarted. `remove-tree` detached them, and `rmdir` removed the
quota's directory. The enclosing quota then reached its limit. After `SIGTERM` of the leader, 50 of 100 synced files were gone.

**Cause.** The removal of a quota moves its unlinked open files to the enclosing one, and selected them by `may_lack_name`. That was a hint,
which loading set for every open file. Restarted members moved more files, and refused creates that the leader confirmed.

**Fix.** Loading reads each open file's inode, so the field is a function of the rows. It applies at every feature version, and gives the
result of a member that has not restarted. Filtering in the removal would also have worked, but would have left the hint for the next apply.

**The audit.**

| State | Result |
|---|---|
| The totals of quotas | [Differed after credits for a directory without a quota](credit-before-quota-diverges.md). They are also incomplete during a restore, when no apply reads them |
| The cache of seals and checks | A query during a restore could cache a directory whose ancestors were missing. Each part now discards the cache |
| `has_priority_policy`; the recent checkpoints | [Lost by a restore](restore-disables-priority.md); [lost by a restart](recent-checkpoints-lost-at-restart.md) |
| The other indexes and caches, and the order of hash tables | No apply depends on them |
| The bytes of a detached tree | The sum overflowed for huge sparse files, which stopped a build with overflow checks. It wraps, as in the release |
| The map service | Only its leader computes. The log has the differences, and all members decode their state from them |

**Clusters that have diverged.** Nothing in the previous release shows it. The [upgrade steps](../../docs/operators/operations.md#resynchronize-the-metadata-members)
replace each follower's state with `member remove` and `member add`. Emptying a member without them gives no reliable sign that it has caught up.
An emptied member replays the log while that is complete, and would then differ from a leader that had restarted, so the steps first make the log advance.
One run with a restarted leader ended with equal digests. One without the steps ended with different ones.

**Tests.** `upgrade/test_diverged_members.py` has the bug, and the steps on a diverged cluster of `c66a8388`; without the steps, 50 files are gone.
`state::tests::determinism` compares a member that restarts at random with one that does not; 2,000 histories of 400 commands found no further
difference. The simulator and the fault test compare digests of the members.

**Cost.** A start or a snapshot reads one row for each open file. It was not measured.
