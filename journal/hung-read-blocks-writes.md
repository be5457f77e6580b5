# One hung read blocked every write

- **Found by:** an independent model tester. After the fix of [hung-disk-blocks-reads.md](hung-disk-blocks-reads.md), with
  three servers, a hung read of one segment and a restart of another server blocked all writes.
- **Cause:** a server with any stall of 10 s was excluded as soon as a proposal named it, although its disk still wrote
  and synced.
- **Fix:** the proposal must also be 5 s old.
- **Test:** `tests/regressions/disks/test_hung_read_blocks_writes.py`.
- **Cost:** groups whose proposal does wait for a hung disk stay sealed for up to 5 s longer.
