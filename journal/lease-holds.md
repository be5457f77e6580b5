# A lease was returned while the mount retained a write

A model reviewer found by reading that the timeout of a `LeaseHold` counted as its release. If the end of an uninspected
write call stayed unknown for 2 s, the client returned its exclusive lease. Another mount could then miss the call's last
block, or have its own write replaced by it.

After 2 s, the client now has the mount write the retained bytes, and returns the lease only when the hold has ended.
The client test `lease_is_returned_only_after_the_cache_has_released_its_hold` shows it. The other mount's open can wait
up to 2 s longer.

My first version deadlocked in `seek_to_the_end_is_current_with_cached_pages_and_keeps_stores_to_a_mapping`. The return of a
range lease had kept the same lock while it waited for the return of another handle's, which only the timeout had resolved.
