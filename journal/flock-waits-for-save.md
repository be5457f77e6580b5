# A non-blocking `flock` blocked while a killed holder's writes could not be saved

**Found by** an independent model tester of [closed-flock-on-other-mount.md](closed-flock-on-other-mount.md).

**Symptom.** With one of three storage servers paused, the call had not returned after 25 s.

**Cause.** It waited without a limit for the holder's release, which saves before it unlocks.

**Fix.** It waits for at most 8 s, and then fails with `EAGAIN`: the lock is still held for the unsaved writes.

**Test.** The regression case `nonblocking_flock_waits_for_save`.

**Cost.** None: the call used to wait longer.
