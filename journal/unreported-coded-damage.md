# The health was `degraded` while a coded extent was unreadable

**Found by:** the simulator (`random_faults` seed 53199 at `75473a1`).

**Symptom:** Three holders were down and every group had reported, but the health was not `unavailable`.

**Cause:** A primary with gaps reports damage only after it has pulled them and asked the metadata service whether the
file exists. It stopped before that ended, and the map service took its report as final. A running conversion, and the
delay after a failed one, also postponed the check.

**Fix:** Failed holders need no answer of the metadata service, since no deletion explains them. A conversion ends when
its extent cannot be decoded, and the check follows a failure within 1 s. Until it ends, the group counts as unreported,
so `status` waits for it.

**Test:** `three_holders_down_at_an_incomplete_primary` (10 of 10 seeds failed without the fix), and
`status_waits_for_the_confirmation_of_damage`.

**Cost:** None measured. If the primary stops during the check, the health stays `degraded` until the map service
notices that.
