# A refused `fallocate` had already zeroed its range

**Found by** a model tester.

**Symptom.** `FALLOC_FL_ZERO_RANGE` failed with `EDQUOT` or `ENOSPC`, and the file's saved bytes read as zeros.

**Cause.** The mount composed the call of a hole punch, which releases the range's allocation, and a new allocation, which can be refused.

**Fix.** `File::zero_range` reserves first, and its punch releases nothing. An `Allocate` with `is_zeroed` needs a grant for the stored
bytes too, but quota only for the holes. It is repeated after the punch, because the recall of another client's lease commits that
client's writes, which ends their reservation. A refusal of the repetition leaves the range allocated, and is ignored.

| Option | Why it was rejected |
|---|---|
| Turn the written pieces into reserved ones after the punch, without a grant | Others can take the freed space first, and coded data frees only half of what three copies need |
| One `Allocate` under the punch's lease lock | It can wait for the recall of quota credits, which takes that lock |

**Tests.** `test_refused_zero_range_keeps_the_data`, `zeroed_range_needs_a_grant_for_its_data`, and a further step in the model of `tests/allocations.rs`.

**Cost.** Zeroing stored bytes needs free space for them, so a full pool refuses it. At feature version 4 it also needs free quota for
the stored bytes that were never allocated, and those that were get no new reservation.
