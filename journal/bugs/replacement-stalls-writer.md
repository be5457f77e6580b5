# `mount --replace` stalled a writer until its whole buffer was saved

**Found by** a model tester.

**Symptom.** With 256 MiB buffered for disks of 16 MiB/s, one write took 15 s, although the pause is at most 1 s.

**Cause.** The successor opened the files before the mount had emptied its buffer. That open recalls the exclusive lease, whose return saves
the buffer while it blocks the file's writes.

**Fix.** The mount first empties the buffer by holding each write for at most a quarter of the pause, and keeps it small during the opens.

**Test.** `test_replacement_blocks_no_write_until_the_buffer_is_saved`.

**Cost.** Writes are also paced while the successor opens the files.
