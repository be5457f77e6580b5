# A waiting `mount --replace` kept closed files open

**Found by** a model tester.

**Symptom.** `checkpoint commit` refused a closed file as open for writing, for up to 30 s.

**Cause.** The successor closed files only at its next instruction, which came after the preparation.

**Fix.** It [has no file open](killed-successor-blocks-saves.md) while the preparation waits.

**Test.** `test_waiting_successor_keeps_no_closed_file_open`.

**Cost.** None beyond that fix's.
