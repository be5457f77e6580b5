# A mount whose requests stall is not evicted, and blocks other mounts (open)

**Found by** a model tester, in the fix that gave renewals their own connection. Release 0.4.0 evicts such a mount.

**Symptom.** A link drops packets of over 600 bytes. Another mount's write of a file that the affected mount has open still waits after
seven session timeouts. With a limit of 1,500 bytes, or at 1 KiB/s, it waits for about 24 s instead of 7 s.

**Cause, from the code.** The small renewals pass, while the return of the recalled lease waits behind a large request on the other
connection. An unanswered recall has no timeout.

**Fix, not tried.** Return leases on the connection of the renewals. The earlier fix stays, because without it a plain queue evicts
running mounts, which fails their unsaved writes.

**Test.** `overload/test_stalled_requests_beside_renewals.py`, as an expected failure.
