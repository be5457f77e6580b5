# Fragments occupied the space that their conversions needed

**Found by:** the simulator, in `failure_in_a_well_filled_pool` with half the capacity.

**Symptom:** After a server's failure in a well-filled pool, writes waited for conversions that kept failing.

**Cause:** A conversion needs space on a new member before it frees more by releasing fragments. Writes had taken all
available bytes, and the retries backed off to 30 s. Conversely, conversions that no write needed ignored the space that
repair leaves for writes.

**Fix:** An urgent conversion may use a quarter of the overrun reserve of a member that has fragments, and is retried
every second while a write waits. Other conversions leave the write reserve. The reserves need feature version 3.

**Test:** `failure_in_a_pool_full_of_fragments` failed in 6 of 8 seeds without the reserve.
`only_an_urgent_conversion_uses_the_reserves` and `blocked_write_shortens_the_delay_after_failed_conversions` check the
rules.

**Failed attempt:** Keeping the write reserve without counting the member's fragments as free stopped conversions that
gain space.

**Cost:** One more round trip for each conversion that an incomplete member receives. A full member has less room for
tails.
