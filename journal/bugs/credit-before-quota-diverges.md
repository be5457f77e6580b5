# A credit for a directory without a quota made members diverge, and could abort them all

**Found by** a model reviewer, by reading. It needs a faulty client.

**Symptom.** Two sessions acquire credits that name a directory without a quota. Root sets a byte limit there, and both release. The next
request for credit divides by zero on every member that has not restarted.

**Cause.** The credits were in no total, but their release was subtracted from those of the new quota. Loading rebuilt the totals with them.

**Fix.** A new quota adds the credits that name it, so its totals always equal the rebuilt ones. Refusing such a request would be wrong: a
mount can name the quota that a file had a moment ago.

**Tests.** `credits_from_before_a_quota_count_in_it`, and the random commands of `state::tests::determinism`, which name arbitrary accounts and extreme offsets.

**Cost.** A new quota examines the credits of all sessions.
