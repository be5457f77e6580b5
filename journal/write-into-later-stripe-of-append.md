# An append landed around another mount's earlier write

**Found by** the model developer of [the append token](append-lands-below-saved-size.md); it was a known issue.

**Symptom.** An append across a stripe boundary was delayed. Another mount wrote one byte into the second stripe, and `fstat` showed that the file
ended there. The record then landed at the former end, with that byte in it.

**Cause.** Only the primary of the first piece checks that the file still ends at the append's offset, and it knows no write of another group.

**Fix.** The appender takes range locks on its pieces beyond the first stripe, in ascending order, and then asks for the size again. A write into those
pieces either shows in that size, which restarts the append, or waits for the append's end. An append within one stripe is unchanged.

**What remains.** The locks last 10 s, and a new member of a group lacks them. An append that stalls for longer, or whose servers change, has the
old behaviour, as has one with `buffer_shared_writes`, which takes no range locks. Locks without a timeout would let a paused appender block the range until its
eviction, and would still not survive a restart. An exact order needs one atomic write to several groups.

**Tests.** `test_write_into_a_later_stripe_of_the_record` in `tests/regressions/client/test_append_order_limits.py`, and
`write_into_a_later_stripe_waits_for_a_delayed_append`. The expected failure is `append_follows_a_write_after_the_expiry_of_its_range_lock`.
Three tests pause an append between two pieces with a range lock, which would now pause it before the first. Their appender therefore has `buffer_shared_writes`.

**Cost.** An append to a shared file takes three more round trips for each piece beyond its first stripe, and one more size query. A mount that is paused
in it delays other mounts' reads and writes of those pieces by up to 10 s. Not measured.
