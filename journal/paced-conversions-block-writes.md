# Conversions yielded to the writes that waited for them

**Found by:** the simulator (`checkpoint_that_fills_the_pool` seed 37 at `75473a1`).

**Symptom:** In a full pool, a write took more than 10 s, in steps of 4 s without any conversion.

**Cause:** Idle conversions occupied the slots of a primary. Their holders delayed the paced fetches until a timeout,
because writes that wait for space make a server busy.

**Fix:** A paced fetch is abandoned when its conversion becomes urgent, or a more urgent one waits.

**Test:** `urgent_conversion_at_a_busy_holder` failed in 10 of 10 seeds without the fix. With the stream workload, which
it has again, `checkpoint_that_fills_the_pool` failed in seeds 7 and 29 before, and in none of 40 afterwards.

**Failed attempt:** `25fc721` stopped counting such writes as load. It was reverted for [an early
`ENOSPC`](early-enospc-after-release.md).

**Cost:** An abandoned fetch is repeated.
