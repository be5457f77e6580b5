# After `restore map`, a group without a copy cannot be discarded

**Found by:** an independent model tester.

**Symptom:** Three servers were lost, and the map was restored before `discard-lost-data`. No file was listed as damaged,
the discard found nothing, and reads of the lost data blocked.

**Cause:** A row does not say which versions an incomplete member has, so the restore counts each as a possible holder.

**Not fixed, and not attempted.** The servers' offers could include their gaps. Assuming a loss instead could discard intact data.

**Test:** `tests/regressions/restore/test_map_restore_blocks_discard.py`, which is expected to fail.
