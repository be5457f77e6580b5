# An evicted client's write appeared after a read without it

**Found by:** the protocol model, whose property was then narrowed.

**Symptom:** With fewer than three usable servers, a read after an eviction returned old bytes. A later read returned
the evicted client's write.

**Cause:** A primary that is cut off orders the write, another member answers the read alone, and the primary later
coordinates. The narrowed property assumed that the reader waits for a lease, but one that already shares the file does
not.

**Fix:** After an eviction since the activation, only the primary answers alone, unless the reader's lease rules out
unsaved writes. The model's property covers degraded reads again.

**Test:** `evicted_write_at_an_isolated_primary` failed in 10 of 10 seeds without the fix. The model has the rule
`degraded-eviction`.

**Cost:** With fewer than three usable servers, more reads of files that are being written wait. A server cannot tell
which files the evicted client had open.
