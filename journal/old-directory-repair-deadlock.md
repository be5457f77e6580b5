# The repair of an old directory used all of a server's space

An independent model tester replaced one of two directories of a server that was 74% full by an old copy. The repair
stopped halfway, and all writes hung.

## Cause

Missing payloads stayed charged until their whole segment was repaired. The repair went by group, so it touched all
segments evenly, freed none, and took the reserve.

## Fix

A missing payload is charged only until its own repair. The background repair goes by segment, which also covers files
with wrong bytes, and leaves half of the reserve. Reads and scrub store a replacement only outside the reserve. The start
now finds truncated segments of the first directory too.

Tests: `test_old_directory_repair_deadlock`, and `old_directories` in the store's tests.

## Cost

Not measured. A store with one directory scans its index once more at the start.
