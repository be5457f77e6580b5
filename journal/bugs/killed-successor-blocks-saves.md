# After a killed `mount --replace`, saves waited for 30 s

**Found by** a model tester.

**Symptom.** The replacement waited for a save behind a paused mount, and was killed. The `close` of an unrelated file then took 28 s.

**Cause.** The mount did not use its channel while it waited, so it ended the dead successor's session only at its deadline. That session had
every file open.

**Fix.** After each round of the preparation that is too slow, the mount tells the successor to close its files, and waits for the reply.

**Test.** `test_killed_successor_blocks_no_save`.

**Cost.** A slow round makes the successor open the files again.
