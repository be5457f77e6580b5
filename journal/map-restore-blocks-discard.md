# After `restore map`, a group without a copy cannot be discarded

**Found by:** an independent model tester.

**Symptom:** Three servers were lost, and the map was restored before `discard-lost-data`. No file was listed as damaged,
the discard found nothing, and reads of the lost data blocked.

**Cause:** A row does not say which versions an incomplete member has, so the restore counts each as a possible holder.

**Fix:** A row without any complete member or former member counts as having lost data. The lost service had counted it
so too, because only complete holders count for a group's oldest range. A member that completes later ends that state.

**Test:** `tests/regressions/restore/test_map_restore_blocks_discard.py`.

**Cost:** None.

**Limit:** From reading, a lost newer range is still not found if a complete former member has the older ones.
